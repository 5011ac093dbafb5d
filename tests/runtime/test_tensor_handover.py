from unittest import mock

import msgspec

from orbital_rebalancer.runtime import tensor_replication


def test_handover_has_the_newest_files_that_fit_in_512_mib(monkeypatch):
    names, received_names, data = [f"{index}-model-0" for index in range(600)], [], bytes(2**20)
    log = mock.Mock(**{"get_leadership.return_value.term": 0})
    log.append = lambda term, index, payload: received_names.append(
        msgspec.msgpack.decode(payload)[0]
    )
    monkeypatch.setattr(tensor_replication, "open_handover_log", lambda *_: log)
    replicator = mock.Mock(**{"_store.read_file.return_value": data})
    tensor_replication.TensorReplicator._write_handover(replicator, names)
    assert received_names == names[:511], "each payload has 1 MiB and a file name"

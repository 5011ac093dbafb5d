import json
import socket
import subprocess
import sys
from contextlib import ExitStack, closing

import pytest
from support.etcd import SECRET, read_payloads, require_etcd
from support.processes import list_descendants, wait_for_process_exits

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.cli.etcd import run_etcd
from orbital_rebalancer.etcd.config import configure_cluster, parse_addresses
from orbital_rebalancer.runtime.hosts.etcd_cluster import find_free_addresses
from orbital_rebalancer.storage.etcd_log import EtcdLog
from orbital_rebalancer.transport.credentials import SECRET_VARIABLE, derive_credentials

COMMAND = [sys.executable, "-c", "from orbital_rebalancer.cli.main import main; main()", "etcd"]


@pytest.mark.processes
def test_one_command_per_member_serves_a_log_and_leaves_no_orphan(tmp_path):
    require_etcd()
    secret_file, addresses = tmp_path / "secret", find_free_addresses()
    secret_file.write_text(SECRET + "\n")
    options = [f"--members={','.join(map(str, addresses))}", f"--secret-file={secret_file}"]
    with ExitStack() as stack:
        processes = []
        for index in range(3):
            command = [*COMMAND, tmp_path / f"host{index}", f"--index={index}", *options]
            processes.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(processes[-1].kill)
        (line,) = {process.stdout.readline() for process in processes}
        endpoints = json.loads(line.removeprefix(b"cluster.etcd_endpoints="))
        credentials = derive_credentials(SECRET, tmp_path / "client")
        with closing(EtcdLog(endpoints, "run", credentials)) as log:
            log.append(log.acquire_term(0, "a"), 0, b"entry")
            assert read_payloads(log) == [b"entry"]
        children = [child for process in processes for child in list_descendants(process.pid)]
        assert len(children) == 6
        processes[0].terminate()
        processes[1].kill()
        processes[2].kill()
        assert processes[0].wait() == 0
        wait_for_process_exits(children)


@pytest.mark.parametrize(
    ("members", "index", "message"),
    [
        ("a.invalid,b.invalid,c.invalid", 0, "a secret is required"),
        ("a.invalid,b.invalid,c.invalid", None, "--index is required"),
        ("localhost:20000", 0, "expected 3 member addresses"),
        ("localhost:20000,localhost:20002,localhost:20006", 0, "overlap"),
        ("localhost:20000,localhost:20003,localhost:65534", 0, "between 1 and 65533"),
        ("http://localhost", 0, "expected a host name"),
    ],
)
def test_bad_members_are_refused(tmp_path, monkeypatch, members, index, message):
    monkeypatch.delenv(SECRET_VARIABLE, raising=False)
    with pytest.raises(InputError, match=message):
        run_etcd(tmp_path, members, index)


def test_occupied_port_is_named(tmp_path):
    require_etcd()
    config = configure_cluster(tmp_path, find_free_addresses())
    port = config.addresses[1].peer_port
    with socket.create_server(("127.0.0.1", port)), pytest.raises(InputError, match=str(port)):
        config.verify_ports_free(1)


def test_directory_of_a_cluster_with_other_addresses_is_refused(tmp_path):
    require_etcd()
    configure_cluster(tmp_path, parse_addresses("localhost:20000,localhost:20003,localhost:20006"))
    (tmp_path / "member0" / "data").mkdir(parents=True)
    with pytest.raises(InputError, match="holds a cluster at https://localhost:20000"):
        configure_cluster(tmp_path, find_free_addresses())

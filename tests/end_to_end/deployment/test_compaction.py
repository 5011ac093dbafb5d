"""Jobs that compact their log in every epoch. See observe_epoch_and_wait in gated_policy.py."""

import shutil
import signal
from contextlib import closing

import pytest
from support.launchers import HOST_COUNT, SCENARIO, get_outcome, stop_launchers

from orbital_rebalancer.storage.etcd_log import EtcdLog

ENVIRONMENT = {"COMPACTION_EPOCHS": "1"}


@pytest.mark.parametrize("engine", ["processes", "in-process"])
def test_resume_from_snapshots_gives_the_same_result(start_launcher, tmp_path, reference, engine):
    directory = tmp_path / "run"
    arguments = "run", SCENARIO, "--output", directory, "--engine", engine
    launcher = start_launcher(directory, *arguments, is_gated=True, environment=ENVIRONMENT)
    launcher.wait_for_middle_epoch()
    launcher.process.send_signal(signal.SIGTERM)
    launcher.process.communicate()
    environment = {"IS_SNAPSHOT_REQUIRED": "1"}
    summary = start_launcher(directory, "resume", directory, environment=environment).wait()
    assert get_outcome(summary) == get_outcome(reference)


def test_empty_host_zero_fetches_the_trimmed_log(start_host, resume_host, etcd_access, tmp_path):
    settings = {"cluster.failure_timeout_s": 30, "cluster.standby_count": 1}
    launchers = [
        start_host(index, settings, ENVIRONMENT, is_gated=True) for index in range(HOST_COUNT)
    ]
    for launcher in launchers:
        launcher.wait_for_middle_epoch()
    stop_launchers(launchers, signal.SIGKILL)
    endpoints, credentials = etcd_access
    with closing(EtcdLog(endpoints, tmp_path.name, credentials)) as log:
        assert log.count_stored_entries() < log.get_length()
    shutil.rmtree(launchers[0].directory)
    launchers = [start_host(0, settings), *(resume_host(item.directory) for item in launchers[1:])]
    summary = launchers[0].wait(4)  # The history of host 0 is lost.
    assert summary["reached_target"]
    assert (summary["violations"], summary["missing_tile_counts"]) == ([], {})
    assert [launcher.wait()["host_index"] for launcher in launchers[1:]] == [1, 2]

"""What a host leaves behind when it is refused or started again."""

import json
import signal

from support.commands import run_json_command, wait_until
from support.etcd import SECRET
from support.launchers import HOST_COUNT, list_events

SETTINGS = {"cluster.failure_timeout_s": 30}  # a stall of the test machine is not a fault


def read_settings_files(directory):
    return [(directory / name).read_bytes() for name in ("run.json", "scenario.toml")]


def test_refused_horizon_changes_no_setting_and_the_host_rejoins(start_host):
    settings = {"cluster.failure_timeout_s": 2}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[2].stop(signal.SIGKILL)
    expected = read_settings_files(launchers[2].directory)
    start_host(2, settings | {"training.horizon_s": 20000, "cluster.stall_timeout_s": 3}).wait(2)
    assert read_settings_files(launchers[2].directory) == expected
    returned = start_host(2, settings)
    wait_until(lambda: returned.process.poll() is not None or returned.find_satellite(8))
    for launcher in launchers:
        launcher.release()
    returned.wait()
    launchers[1].wait()
    assert launchers[0].wait()["verdict"] == "passed"


def test_first_launch_that_is_refused_can_be_repeated_with_other_settings(start_host):
    refused = [start_host(0, SETTINGS), start_host(2, SETTINGS | {"seed": 2})]
    for launcher in refused:
        launcher.wait(exit_status=2)
    launchers = [start_host(index, SETTINGS) for index in range(HOST_COUNT)]
    assert [launcher.wait().get("verdict") for launcher in launchers] == ["passed", None, None]


def test_stale_inventory_hides_no_destroyed_tiles(start_host, start_launcher):
    settings = {"training.horizon_s": 150, "ground.archive": "false", "planner.policy": "none"}
    launchers = [start_host(index, SETTINGS | settings) for index in range(HOST_COUNT)]
    for launcher, exit_status in zip(launchers, (3, 0, 0), strict=True):
        launcher.wait(exit_status)
    directories = [launcher.directory for launcher in launchers]
    (segment_path,) = (directories[2] / "satellites/8").glob("*.tiles")
    segment_path.write_bytes(bytes(segment_path.stat().st_size))
    name = "history/host-2.inventory.json"
    stale_content = (directories[2] / name).read_bytes() + b" " * 2**20
    for index in (0, 2):
        (directories[index] / name).write_bytes(stale_content)

    def resume_host(index):
        arguments = "resume", directories[index], "--set=training.horizon_s=151"
        environment = {"ORBITAL_REBALANCER_SECRET": SECRET}
        return start_launcher(directories[index], *arguments, environment=environment)

    launchers = list(map(resume_host, (2, 1, 0)))
    launchers[2].wait(3)
    summary = json.loads((directories[0] / "summary.json").read_text())
    result = run_json_command("check", directories[0], exit_status=4)
    assert sum(summary["missing_tile_counts"].values()) == 600
    assert result["verdict"] == "incomplete"


def test_extension_replaces_each_inventory_and_every_host_exits_0(start_host, start_launcher):
    settings = SETTINGS | {"training.horizon_s": 150}
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    for launcher, exit_status in zip(launchers, (3, 0, 0), strict=True):
        launcher.wait(exit_status)
    directories = [launcher.directory for launcher in launchers]
    name = "history/host-2.inventory.json"
    # A longer file of an earlier execution would keep the new one from being fetched.
    stale_content = (directories[2] / name).read_bytes() + b" " * 2**20
    options = "--set", "training.horizon_s=10000"
    environment = {"ORBITAL_REBALANCER_SECRET": SECRET}

    def resume_host(index):
        arguments = "resume", directories[index], *options
        return start_launcher(
            directories[index], *arguments, environment=environment, is_gated=True
        )

    (directories[2] / name).write_bytes(stale_content)
    launchers = list(map(resume_host, (2, 1, 0)))
    launchers[2].advance_to_epoch(7)
    assert not (directories[2] / name).exists()
    (directories[0] / name).write_bytes(stale_content)
    launchers[0].stop(signal.SIGKILL)
    launchers[0] = resume_host(2)
    wait_until(lambda: not (directories[0] / name).exists())
    for launcher in launchers:
        launcher.release()
    summaries = [launcher.wait() for launcher in launchers]
    assert [summary.get("host_index") for summary in summaries] == [2, 1, None]
    starts = [event for event in list_events(summaries[2], "HostStarted") if not event.host_index]
    seen_ids = {event.start_id for event in list_events(summaries[2], "HostZeroSeen")}
    assert len(seen_ids) == 2 and seen_ids < {event.start_id for event in starts}
    assert (directories[0] / name).read_bytes() == (directories[2] / name).read_bytes()

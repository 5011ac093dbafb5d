"""Hosts that run other code, and hosts that never return."""

import os
import shutil
import signal

import pytest
from support.commands import wait_until
from support.etcd import SECRET
from support.host_jobs import wait_for_stage
from support.launchers import HOST_COUNT, SCENARIO, build_options, find_free_hosts, get_outcome
from support.user_projects import ALGORITHM

from orbital_rebalancer.jobs.fingerprint import PACKAGE_DIRECTORY


def test_hosts_with_different_code_refuse_each_other(start_host, tmp_path):
    package = shutil.copytree(PACKAGE_DIRECTORY, tmp_path / "edited/orbital_rebalancer")
    with (package / "planning/planner.py").open("a") as file:
        file.write("EDITED = True\n")
    launchers = [start_host(0, {}), start_host(2, {}, {"PYTHONPATH": str(package.parent)})]
    for launcher in launchers:
        launcher.wait(exit_status=2)
        assert "at 127.0.0.1 have different orbital-rebalancer code" in launcher.read_stderr()


@pytest.mark.parametrize(
    "statement",
    [
        "__import__('constants')",
        "import runpy; runpy.run_path(__file__.replace('entry.py', 'constants.py'))",
    ],
    ids=["name", "path"],
)
def test_hosts_with_different_dynamic_imports_refuse_each_other(start_host, tmp_path, statement):
    launchers = []
    for index in (0, 2):
        (directory := tmp_path / f"code-{index}").mkdir()
        (directory / "entry.py").write_text(f"{ALGORITHM}{statement}")
        (directory / "constants.py").write_text(f"SCALE = {index}")
        settings = {"training.algorithm": "entry:algorithm"}
        import_path = os.pathsep.join([str(directory), os.environ.get("PYTHONPATH", "")])
        launchers.append(start_host(index, settings, {"PYTHONPATH": import_path}))
    for launcher in launchers:
        launcher.wait(exit_status=2)
        assert "have different settings, inputs or user modules" in launcher.read_stderr()


def test_host_that_does_not_join_is_named(start_host):
    settings = {"cluster.stall_timeout_s": 8, "cluster.failure_timeout_s": 0.2}
    leader = start_host(0, settings)
    start_host(1, settings)
    leader.wait(exit_status=3)
    assert "2] did not join" in leader.read_stderr()


def test_host_that_returns_with_other_settings_does_not_end_the_job(start_host):
    settings = {"cluster.failure_timeout_s": 2}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[2].stop(signal.SIGKILL)
    shutil.rmtree(launchers[2].directory)
    replacement = start_host(2, settings | {"seed": 2})
    replacement.wait(exit_status=2)
    assert "seed was 1 and is 2" in replacement.read_stderr()
    assert launchers[0].wait(exit_status=4)["reached_target"]
    launchers[1].wait()


def test_tiles_of_an_erased_host_are_missing_until_a_resume_with_its_replacement(
    start_host, start_launcher
):
    settings = {"cluster.failure_timeout_s": 2}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    erased = launchers.pop()
    erased.stop(signal.SIGKILL)
    shutil.rmtree(erased.directory)
    incomplete = launchers[0].wait(exit_status=4)
    launchers[1].wait()
    assert (incomplete["verdict"], incomplete["violations"]) == ("incomplete", [])
    assert list(incomplete["missing_tile_counts"]) == ["sat6", "sat7", "sat8"]

    def resume_host(directory):
        environment = {"ORBITAL_REBALANCER_SECRET": SECRET}
        return start_launcher(directory, "resume", directory, environment=environment)

    leader = resume_host(launchers[0].directory)
    wait_for_stage(leader, "Waiting for 3 hosts")
    others = [resume_host(launchers[1].directory), start_host(2, settings)]
    assert [launcher.wait()["host_index"] for launcher in others] == [1, 2]
    wait_until(lambda: leader.process.poll() is not None)
    # Host 0 may or may not have fetched every event of the erased host before the SIGKILL.
    summary = leader.wait(exit_status=4 if leader.process.returncode else 0)
    assert (summary["missing_tile_counts"], summary["violations"]) == ({}, [])
    assert summary["restored_tile_count"] == sum(incomplete["missing_tile_counts"].values())
    assert get_outcome(summary) == get_outcome(incomplete)


def test_resume_verifies_the_tiles_of_a_host_that_missed_the_horizon(start_host, resume_host):
    settings = {"cluster.failure_timeout_s": 8, "training.objective": "accuracy"}
    settings["training.horizon_s"] = 300
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    launchers[2].stop(signal.SIGKILL)
    incomplete = launchers[0].wait(exit_status=4)
    launchers[1].wait()
    assert incomplete["unverified_tile_count"] > 0
    leader = resume_host(launchers[0].directory, "--set", "cluster.failure_timeout_s=30")
    wait_until(lambda: "Waiting for 3 hosts" in leader.read_stderr() or leader.process.poll())
    others = [
        resume_host(launcher.directory, "--set", "cluster.failure_timeout_s=30")
        for launcher in launchers[1:]
    ]
    assert [launcher.wait()["host_index"] for launcher in others] == [1, 2]
    wait_until(lambda: leader.process.poll() is not None)
    # The SIGKILL may or may not have cost the killed host's history its last events.
    summary = leader.wait(exit_status=4 if leader.process.returncode else 0)
    assert (summary["missing_tile_counts"], summary["violations"]) == ({}, [])
    assert get_outcome(summary) == get_outcome(incomplete)


def test_launch_on_other_hosts_under_a_running_job_s_name_is_refused(
    start_host, start_launcher, etcd_settings, reference, tmp_path
):
    settings = {"cluster.failure_timeout_s": 30}
    launchers = [start_host(index, settings, is_gated=True) for index in range(HOST_COUNT)]
    launchers[0].wait_for_middle_epoch()
    directory = tmp_path / "second"
    arguments = ["launch", SCENARIO, "--hosts", find_free_hosts(HOST_COUNT), "--bind", "localhost"]
    arguments += ["--index", 0, "--output", directory, "--run-name", tmp_path.name]
    arguments += build_options(etcd_settings | settings)
    second = start_launcher(
        directory, *arguments, environment={"ORBITAL_REBALANCER_SECRET": SECRET}
    )
    second.wait(exit_status=2)
    assert "runs with other --hosts" in second.read_stderr()
    assert not (directory / "scenario.toml").exists()
    for launcher in launchers:
        launcher.release()
    summary = launchers[0].wait()
    assert (get_outcome(summary), summary["term_count"]) == (get_outcome(reference), 1)

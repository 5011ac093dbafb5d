"""Emulates the kernel's files of a job in a cgroup. No limit is enforced."""

from pathlib import PurePosixPath

from orbital_rebalancer.base.processes import system_limits

JOB_PATH = "slurm/job_7"


def emulate_cgroup(monkeypatch, directory, files, version=2, mount_root="/"):
    """Put this process two levels below the cgroup JOB_PATH, which has files."""
    mount_point = directory / "control groups"
    controllers = "cpu,cpuacct,memory,pids" if version == 1 else ""
    file_system = "cgroup" if version == 1 else "cgroup2"
    escaped_mount_point = str(mount_point).replace(" ", r"\040")
    job_directory = mount_point / PurePosixPath("/", JOB_PATH).relative_to(mount_root)
    contents = {
        directory / "self/cgroup": f"{int(version == 1)}:{controllers}:/{JOB_PATH}/step_0/task_0",
        directory / "self/mountinfo": (
            f"30 23 0:26 {mount_root} {escaped_mount_point} rw shared:9 - "
            f"{file_system} {file_system} rw,{controllers}"
        ),
        job_directory / "step_0/task_0/memory.max": "max",
        **{job_directory / name: text for name, text in files.items()},
    }
    for path, text in contents.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{text}\n")
    monkeypatch.setattr(system_limits, "PROC_DIRECTORY", directory)
    for name in system_limits.SLURM_VARIABLES:
        monkeypatch.delenv(name, raising=False)

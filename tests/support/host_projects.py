"""Starts hosts whose copies of a user's project differ."""

from support.user_projects import LATE_IMPORT

SETTINGS = {"training.algorithm": "entry:algorithm", "training.horizon_s": 50}


def write_project(directory, scale, source=LATE_IMPORT):
    """Return the environment of a launcher that imports from directory."""
    (directory / "library").mkdir(parents=True, exist_ok=True)
    (directory / "entry.py").write_text(source)
    (directory / "constants.py").write_text("FLOOR = 5")
    (directory / "library/optimizer.py").write_text(
        f"SCALE = {scale}; open(__file__ + '.used', 'w').close()"
    )
    return {"PYTHONPATH": str(directory), "PYTHONDONTWRITEBYTECODE": "1"}


def wait_for_exit_statuses(launchers):
    for launcher in launchers:
        launcher.process.communicate(timeout=300)
    return [launcher.process.returncode for launcher in launchers]


def start_hosts_with_file(start_host, tmp_path, source, relative_path, versions, settings=None):
    """Give each host one of versions of a file in its PYTHONPATH. site-packages gets metadata."""
    settings, launchers = SETTINGS | {"cluster.failure_timeout_s": 30} | (settings or {}), []
    for index, version in enumerate(versions):
        environment = write_project(directory := tmp_path / f"code-{index}", 1, source)
        (path := directory / relative_path.format(index=index)).parent.mkdir(exist_ok=True)
        if version is not None:
            path.write_text(f"VERSION = {version!r}")
            if path.parent.name == "site-packages":
                (metadata := path.with_name(f"{path.stem}-{version}.dist-info")).mkdir()
                (metadata / "METADATA").write_text(f"Name: {path.stem}\nVersion: {version}\n")
                (metadata / "RECORD").write_text(f"{path.name},,\n")
        environment["PYTHONPATH"] += f":{path.parent}"
        launchers.append(start_host(index, settings, environment))
    return launchers

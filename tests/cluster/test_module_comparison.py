"""Hosts compare the modules that no import statement names."""

from cluster_support import HOST_COUNT
from runs.test_indirect_imports import LATE_IMPORT

SETTINGS = {"training.algorithm": "entry:algorithm", "training.horizon_s": 50}
PATH_DERIVED_NAME = """
import importlib.util, sys
path = __file__.replace("entry.py", "constants.py")
spec = importlib.util.spec_from_file_location("constants_" + path.encode().hex(), path)
sys.modules[spec.name] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules[spec.name])
"""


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


def test_hosts_compare_a_module_that_only_the_job_imports(start_host, tmp_path):
    directories = [tmp_path / f"code-{index}" for index in range(HOST_COUNT)]
    settings = SETTINGS | {"cluster.stall_timeout_s": 30}
    launchers = [
        start_host(index, settings, write_project(directory, index))
        for index, directory in enumerate(directories)
    ]
    assert sorted(wait_for_exit_statuses(launchers)) == [2, 2, 3]
    assert len(list(tmp_path.glob("code-*/library/*.used"))) == 1
    for launcher, directory in zip(launchers, directories, strict=True):
        if not (directory / "library/optimizer.py.used").exists():
            assert launcher.process.returncode == 2
            assert f"{directory}/library/optimizer.py differs" in launcher.read_stderr()


def test_hosts_accept_equal_modules_in_different_directories(start_host, tmp_path):
    source = LATE_IMPORT + PATH_DERIVED_NAME
    launchers = [
        start_host(index, SETTINGS, write_project(tmp_path / f"code-{index}", 1, source))
        for index in range(HOST_COUNT)
    ]
    assert wait_for_exit_statuses(launchers)[1:] == [0] * (HOST_COUNT - 1)
    assert len(list(tmp_path.glob("code-*/library/*.used"))) == HOST_COUNT

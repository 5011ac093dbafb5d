import json
import subprocess
import sys

import pytest
from support.commands import run_command

from orbital_rebalancer.cli.main import main


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("run absent.toml", "absent.toml: cannot read"),
        ("run --set links.max_rnage_km=1", "Did you mean 'links.max_range_km'"),
        ("run --policy nothing", "planner.policy = 'nothing'"),
        ("run --variant absent", "unknown variant"),
        ("run --seed -1", "seed = -1"),
        ("run --set constellation.overrides=table.csv", "row 2: satellite = 'sat99'"),
        ("run --output .", "is not empty"),
        ("run --output table.csv/run", "not a writable directory"),
        ("validate --policy absent_module:Policy", "No module named 'absent_module'"),
        ("validate --set energy.idle_w=500", "idle_w"),
        ("init table.csv", "never overwritten"),
        ("plan --output table.csv", "not overwritten"),
        ("predict . . --output table.csv", "not overwritten"),
        ("export-contacts --output table.csv", "never overwritten"),
        ("run --policy absent_module:Policy", "No module named 'absent_module'"),
        ("run table.csv", "strings are quoted"),
        ("check .", "not a run directory"),
        ("status absent", "not a run directory: it does not exist"),
        ("run --policy fedprox", "Pass --set training.algorithm=fedprox"),
        ("validate --policy my_policy.py:build", "without .py: my_policy:build"),
        ("resume absent", "not a run directory"),
        ("predict table.csv .", "not an exported model"),
        ("compare --policies planned,nnone", "Did you mean 'none'"),
        ("compare --policies none,none", "appears twice"),
        ("compare --seeds 9-1", "seeds '9-1'"),
        ("compare --accuracies 75", "<= 1"),
        ("sweep", "--vary"),
        ("run --set data.alpha=1", "data.alpha has no effect"),
        ("compare --set data.alpha=1", "data.alpha has no effect"),
        (
            "sweep --set constellation.contacts=table.csv --vary ground.uplink_rate_bps=1e5,1e6",
            "ground.uplink_rate_bps has no effect",
        ),
        ("sweep --vary data.alpha=0.1,-1", "data.alpha = -1"),
        ("sweep --seeds 1 --shard 2/2", "0 <= I < N"),
    ],
)
def test_bad_input_exits_2_and_writes_nothing(arguments, expected, tmp_path, monkeypatch, capsys):
    (tmp_path / "table.csv").write_text("satellite,idle_w\nsat99,5\n")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", list(sys.path))
    monkeypatch.setattr(sys, "argv", ["orbital-rebalancer", *arguments.split(), "--json"])
    monkeypatch.setattr("orbital_rebalancer.cli.main.SINGLE_THREAD_ENVIRONMENT", {})
    with pytest.raises(SystemExit) as exit_info:
        main()
    output, errors = capsys.readouterr()
    assert exit_info.value.code == 2
    assert expected in errors
    assert expected in json.loads(output)["error"]
    assert [path.name for path in tmp_path.iterdir()] == ["table.csv"]


@pytest.mark.processes
def test_importing_the_command_line_does_not_import_numpy():
    code = "import sys, orbital_rebalancer.cli.main; assert 'numpy' not in sys.modules"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.processes
def test_help_lists_the_commands():
    assert "export-contacts" in run_command("--help").stdout

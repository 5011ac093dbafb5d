import csv

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.scenario.faults import Fault, read_faults
from orbital_rebalancer.scenario.tables import read_table, read_text, write_table

NODE_NAMES = ("sat0", "sat1", "gs0")


@pytest.fixture
def write_csv(tmp_path):
    def write_table_file(text):
        path = tmp_path / "table.csv"
        path.write_bytes(text.encode())
        return path

    return write_table_file


def read_rows(path):
    table = read_table(path, ["satellite", "start_s"])
    indices = table.get_indices("satellite", NODE_NAMES, unique=True)
    return list(zip(indices.tolist(), table.get_numbers("start_s").tolist(), strict=True))


@pytest.mark.parametrize(
    "text",
    [
        "satellite,start_s\nsat1,0.5\nsat0,1200\n",
        "\ufeffsatellite,start_s\r\nsat1,0.5\r\nsat0,1200",
        "satellite,start_s\rsat1,0.5\rsat0,1200\r",
        "satellite;start_s\nsat1;0,5\nsat0;1200\n",
        "satellite;start_s\nsat1;0,5\nsat0;1.200\n",
        "satellite;start_s\nsat1;0.5\nsat0;1200.000\n",
        "satellite;start_s\nsat1;5,0E-01\nsat0;1\u202f200\n",
        "satellite\tstart_s\nsat1\t0,5\nsat0\t1200\n",
        'satellite,start_s\nsat1,"0,5"\nsat0,1200\n',
        'satellite,start_s\nsat1,0.5\nsat0,"1,200"\n',
        ' Satellite , Start (s) \n SAT1 , "0.5"\nsat0\u00a0, 1.2e3\n',
        "Sunlight, March,\n\nsatellite,start_s,\n,,\nsat1,0.5,\n# note\n\nsat0,1200\n,,\n",
        "Satellite\nsep=;\nsatellite;start_s\nsat1;0,5\nsatellite;start_s\nsat0;1200\n",
        ",start_s,satellite,note\n0,0.5,sat1,a\n1,1200,sat0\n",
    ],
)
def test_spreadsheet_forms_give_the_same_rows(write_csv, text):
    assert read_rows(write_csv(text)) == [(1, 0.5), (0, 1200.0)]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", "no header row"),
        ("satellite,begin\n", "missing: start_s"),
        ("satellite;start_s\nsat0;1.200\n", "row 2: start_s = '1.200': ambiguous"),
        ('satellite,start_s\nsat0,"1,200"\n', "row 2: start_s = '1,200': ambiguous"),
        ("satellite;start_s\nsat0;0,5\nsat1;0.5\n", "row 3: start_s = '0.5'"),
        ("satellite,start_s\nsat0,0,5\n", "row 2: 3 cells, but the header has 2"),
        ("Title\nsatellite,start_s\n\nsat0,nan\n", "row 4: start_s = 'nan'"),
        ("satellite,start_s\nsat0,1_0\n", "row 2: start_s = '1_0'"),
        ("satellite,start_s\nsat0\n", "row 2: start_s = ''"),
        ("satellite,start_s\nsat00,1\n", "row 2: .*unknown satellite. Did you mean 'sat0'"),
        ("satellite,start_s\nsat0,1\nSAT0,2\n", "row 3: .*an earlier row"),
        ("satellite,start_s,Start_S\nsat0,1,2\n", "appears twice"),
        ("satellite,start_s,\nsat0,1,2\n", "column 3 has no name"),
        ('satellite,start_s\n"sat0,1\nsat1,2\n', "unexpected end of data"),
    ],
)
def test_bad_table_names_file_row_and_cause(write_csv, text, expected):
    with pytest.raises(InputError, match=f"table.csv.*{expected}"):
        read_rows(write_csv(text))


def test_integer_column_rejects_fractions_and_negative_values(write_csv):
    table = read_table(write_csv("satellite,a,b,c\nsat0,2.0,1.5,-1\nsat1,,1,1\n"), ["satellite"])
    assert table.get_integers("a", default=7).tolist() == [2, 7]
    with pytest.raises(InputError, match="expected an integer"):
        table.get_integers("b")
    with pytest.raises(InputError, match=">= 0"):
        table.get_integers("c")


def test_unknown_column_suggests_the_nearest(write_csv):
    table = read_table(write_csv("satellite,Sea Lake,Forrest,Notes\n"), ["satellite"])
    assert table.match_columns(["Forrest", "SeaLake", "River", "satellite"]) == [
        "Forrest",
        "SeaLake",
        "satellite",
    ]
    with pytest.raises(InputError, match=r"unknown column 'Forrest'. Did you mean 'Forest'"):
        table.match_columns(["satellite", "SeaLake", "Forest"])


def test_names_stay_text_and_read_back(tmp_path):
    names = ["=SUM(A1)", "+x", "-x", "@x", "'=x", "'x", "a,b", "007"]
    path = tmp_path / "table.csv"
    write_table(path, ["satellite", "=class"], [(name, -1) for name in names])
    assert path.read_text().splitlines()[:2] == ["satellite,'=class", "'=SUM(A1),-1"]
    table = read_table(path, ["satellite"])
    assert table.get_text("satellite") == names
    assert table.column_names == ("satellite", "=class")


def test_oversized_file_is_refused(write_csv):
    with pytest.raises(InputError, match="above the limit of 3"):
        read_text(write_csv("satellite"), max_bytes=3)


def test_faults_are_sorted_and_targets_resolved(write_csv):
    path = write_csv(
        "time_s,kind,target,duration_s\n9,Link Drop,sat1; gs0,3\n5,crash,all,\n"
        "7,wipe_disk,all,0\n6,pause,Coordinator,2.5\n"
    )
    assert read_faults(path, NODE_NAMES, 2) == [
        Fault(5, "crash", (0, 1), True, 0),
        Fault(6, "pause", (), True, 2.5),
        Fault(7, "wipe_disk", (0, 1), False, 0),
        Fault(9, "link_drop", (1, 2), False, 3),
    ]


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("1,crsh,sat0,1", "Did you mean 'crash'"),
        ("1,crash,sat2,1", "unknown target 'sat2'"),
        ("1,crash,,1", "target is empty"),
        ("-1,crash,sat0,1", "time_s = '-1'"),
        ("1,pause,sat0,", "needs a duration"),
        ("1,link_drop,sat0,1", "two ends"),
        ("1,wipe_disk,coordinator,1", "not to the coordinator"),
        ("1,wipe_disk,gs0,1", "ground station"),
    ],
)
def test_bad_fault_names_row_and_cause(write_csv, row, expected):
    with pytest.raises(InputError, match=f"row 2: .*{expected}"):
        read_faults(write_csv(f"time_s,kind,target,duration_s\n{row}\n"), NODE_NAMES, 2)


@pytest.mark.parametrize("name", ["all", "coordinator", "leader", "standbys"])
def test_fault_target_that_is_a_keyword_and_a_node_is_refused(write_csv, name):
    header, node_names = "time_s,kind,target,duration_s\n", [name, "follower"]
    assert read_faults(write_csv(f"{header}1,crash,follower,1"), node_names, 2)[0].targets == (1,)
    path = write_csv(f"{header}1,crash,{name},1")
    with pytest.raises(InputError, match=f"row 2: target '{name}' is both"):
        read_faults(path, node_names, 2)
    with select_readers(7):
        assert read_faults(path, node_names, 2)[0].targets != (0,)


def test_fault_keyword_that_matches_a_node_in_another_case_is_refused(write_csv):
    header, node_names = "time_s,kind,target,duration_s\n", ["Leader", "Follower"]
    assert read_faults(write_csv(f"{header}1,crash,Leader,1"), node_names, 2)[0].targets == (0,)
    with pytest.raises(InputError, match="row 2: target 'leader' is both"):
        read_faults(write_csv(f"{header}1,crash,leader,1"), node_names, 2)


def test_line_break_in_a_name_starts_no_row(tmp_path):
    names = ["tile\r=1+1", "tile\n=1+1", "tile\r\n"]
    write_table(path := tmp_path / "table.csv", ["path"], [[name] for name in names])
    with path.open(newline="") as file:
        assert list(csv.reader(file)) == [["path"], *([name] for name in names)]
    assert path.read_bytes().startswith(b"path\n")

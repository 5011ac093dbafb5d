"""The column factor of a fault schedule, and the targets of the kinds that degrade a node."""

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.faults import list_unknown_fault_columns, read_faults

HEADER = "time_s,kind,target,duration_s,factor"


def read_rows(directory, *lines):
    (path := directory / "faults.csv").write_text("\n".join(lines))
    assert list_unknown_fault_columns(path) == []
    return read_faults(path, ["sat0", "sat1", "gs0"], 2)


def test_only_rate_faults_have_a_factor(tmp_path):
    rows = (
        "1,slow_link,all,9,0.5",
        "2,low_income,all,9,0",
        "3,bit_flip,sat1,,",
        "4,crash,sat0,1,0.5",
    )
    faults = read_rows(tmp_path, HEADER, *rows)
    assert [(fault.targets, fault.includes_coordinator, fault.factor) for fault in faults] == [
        ((0, 1), True, 0.5),
        ((0, 1), False, 0),
        ((1,), False, 1),
        ((0,), False, 1),
    ]


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("0,slow_link,sat0;sat1,9,", "factor = '': this kind needs a factor from 0 to 1"),
        ("0,slow_processor,sat0,9,2", "factor = '2': this kind needs a factor from 0 to 1"),
        ("0,low_income,sat0,9,-0.5", "needs a factor from 0 to 1"),
        ("0,low_income,sat0,,0.5", "this kind needs a duration"),
        ("0,slow_processor,gs0,9,0.5", "does not apply to a ground station"),
        ("0,bit_flip,coordinator,,", "applies to satellites, not to the coordinator"),
        ("0,low_income,leader,9,0.5", "cannot target 'leader'"),
        ("0,slow_link,gs0;coordinator,9,0.5", "no link joins these stations"),
    ],
)
def test_bad_row_is_named(tmp_path, row, message):
    with pytest.raises(InputError, match=f"faults.csv, row 2: .*{message}"):
        read_rows(tmp_path, HEADER, row)


def test_missing_column_is_named(tmp_path):
    with pytest.raises(InputError, match="row 2: slow_link needs the column 'factor'"):
        read_rows(tmp_path, "time_s,kind,target,duration_s", "0,slow_link,sat0,9")

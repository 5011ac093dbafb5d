"""Tables as spreadsheets, pandas, NumPy and R write them."""

import csv
import io

import numpy as np
import openpyxl
import pandas as pd
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.keys import suggest_key
from orbital_rebalancer.scenario.tables import read_table, write_table

COUNTS = {"sat0": [1250, 0], "sat1": [2000, 7]}


def read_counts(path):
    table = read_table(path, ["satellite"])
    _, *names = table.match_columns(["satellite", "Forest", "River"])
    rows = np.column_stack([table.get_integers(name, default=0) for name in names])
    return dict(zip(table.get_text("satellite"), rows.tolist(), strict=True))


@pytest.fixture(scope="module")
def write_csv(tmp_path_factory):
    path = tmp_path_factory.mktemp("tables") / "table.csv"

    def write_text(text):
        path.write_bytes(text.encode())
        return path

    return write_text


@pytest.mark.parametrize(
    "text",
    [
        'satellite,Forest,River\nsat0,"1,250",0\nsat1,"2,000",7\n',
        "satellite\tForest\tRiver\nsat0\t1.250\t0\nsat1\t2.000\t7\n",
        "satellite\tForest\tRiver\nsat0\t1250.000\t0.000\nsat1\t2000.000\t7.000\n",
        '"","Forest","River"\n"sat0",1250,NA\n"sat1",2e+03,7\n',
        "Counts\n,Forest,River\nsat0,1250.0,\nsat1,2000.0,7.0\n",
        "Unnamed: 0,satellite,Forest,River\n0,sat0,1250,NaN\n1,sat1,2000,7\n",
        "#,Satellite ID,Forest (tiles),River [count]\n1,sat0,1250,0\n2,sat1,2000,7\n,Total:,3250\n",
        "Row Labels,Forest,River,Grand Total\nsat0,1250,,1250\nsat1,2000,7,2007\nSum,3250,7,\n",
        "satellite,Forest,River,All\nsat0,1250,0,1250\nsat1,2000,7,2007\nAll,3250,7,3257\n",
        '# tiles, satellite\nsatellite,Forest,River\nsat0,1250,0\n# a, "b, c, d\nsat1,2000,7\n',
        "#satellite,River,Forest\nsatellite,Forest,River\n#sat2,1,1\nsat0,1250,0\nsat1,2000,7\n",
        "# satellite,Forest,River\nsat0,1250,0\nsat1,2000,7\n",
        "Notes;satellite;Forest;River\n#3 failed;sat0;1.250;0\n0.5;sat1;2.000;7\n",
    ],
)
def test_ordinary_count_tables_give_the_same_values(write_csv, text):
    assert read_counts(write_csv(text)) == COUNTS


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("satellite\tForest\nsat0\t2.000\n", "row 2: Forest = '2.000': ambiguous"),
        ("satellite,Forest\nsat0,1.250\n", "row 2: Forest = '1.250': expected an integer"),
        ("satellite,Forest,River\nsat0,1,2\nsat1,3", "row 3: River.*ends after 2 of 3 cells"),
        ("satellite,Forest\nsat0,#N/A\n", "row 2: Forest = '#N/A'"),
        ("Forest,satellite\n#REF!,sat0\n", "row 2: Forest = '#REF!'"),
        ('satellite,Forest\n"#1",5\n#1,6\n', "row 3: ambiguous: '#1' may be a name"),
        ("Forest,River\n1,2\n,3\n", "missing: satellite"),
        ("satellite,Forest (%)\nsat0,5\n", "percentages are not accepted"),
    ],
)
def test_ambiguous_or_damaged_count_tables_name_the_cause(write_csv, text, message):
    with pytest.raises(InputError, match=message):
        read_counts(write_csv(text))


def test_names_that_start_like_a_comment_read_back(tmp_path):
    write_table(tmp_path / "a.csv", ["satellite", "Forest"], [("#1", 5), ("All", 5)])
    assert read_counts(tmp_path / "a.csv") == {"#1": [5], "All": [5]}


@pytest.mark.parametrize(
    ("column", "headers", "expected"),
    [
        ("rate_bps", "RATE_BPS|Rate (bps)|Rate [bit/s]|RateBps|Rate_Bps,Start_S", 1.1),
        ("rate_bps", "Rate (Mbps)|rate_mbps|RATE (MBPS)|Data rate [Mb/s]|Rate..Mbps.", 1.1e6),
        ("rate_bps", "Rate (Gbit/s)", 1.1e9),
        ("rate_bps", "Rate (Bps)|rate_Bps|Rate (B/s)|Rate (bytes/s)|Rate (Bps),Start (s)", 8.8),
        ("rate_bps", "Rate (MB/s)|Rate (MBps)", 8.8e6),
        ("rate_bps", "rate (mb/s)|RATE (MB/S)|Rate (Bps),Start (S)", "bits or bytes"),
        ("rate_bps", "Rate (baud)|Rate (MB)", "unknown unit"),
        ("start_s", "Start (sec)|start_s [s]|Start Time (seconds)|start_sec|Start..s.", 1.1),
        ("start_s", "Start (min)|start_minutes", 66),
        ("start_s", "start_s [min]", "different units"),
        ("start_s", "Start (m)|Start (UTC)", "unknown unit"),
        ("light_s", "OWLT (ms)|light_time_ms", 0.0011),
        ("battery_wh", "Battery (kWh)", 1100),
        ("idle_w", "Idle (mW)", 0.0011),
        ("allowance_wh_per_orbit", "Allowance (Wh/orbit)|allowance_wh_per_orbit [Wh]", 1.1),
        ("tiles_per_s", "Tiles (1/s)|Tiles per s|tiles_per_s", 1.1),
        ("storage_bytes", "Storage (GB)", 1.1e9),
        ("storage_bytes", "Storage (KiB)", 1126.4),
    ],
)
def test_header_units_are_converted_or_refused(write_csv, column, headers, expected):
    for header in headers.split("|"):
        table = read_table(write_csv(f"id,{header}\na,1.1\n"), ["id", column])
        if isinstance(expected, str):
            with pytest.raises(InputError, match=expected):
                table.get_numbers(column)
        else:
            assert table.get_numbers(column).tolist() == [expected], header


@given(
    numerators=st.lists(st.integers(0, 9999) | st.integers(0, 10**10), min_size=1, max_size=4),
    decimal_count=st.integers(0, 4),
    is_integer=st.booleans(),
    marks=st.sampled_from([".", ",", ".,", ",.", ", ", ".'"]),
    delimiter=st.sampled_from(",;\t|"),
    quoting=st.sampled_from([csv.QUOTE_MINIMAL, csv.QUOTE_ALL]),
    line_end=st.sampled_from(["\n", "\r\n", "\r\n\r\n", "\n# 1,5; 2.5\n"]),
    title=st.sampled_from(["", "\ufeff", "Counts, by satellite; 1,5\n\n"]),
)
@settings(max_examples=600, derandomize=True, deadline=None)
def test_numbers_of_any_locale_are_read_exactly_or_called_ambiguous(
    write_csv, numerators, decimal_count, is_integer, marks, delimiter, quoting, line_end, title
):
    """marks is the decimal mark, then the thousands separator if there is one."""
    # In a comma-separated file, 1.000 is 1 and the count "1,000" is 1000 by definition.
    assume(delimiter != "," or marks[0] == "." or (marks != ",." and not is_integer))
    expected = [value if is_integer else value / 10**decimal_count for value in numerators]
    translation = str.maketrans({".": marks[0], ",": marks[1:]})
    cells = [f"{value:,.{decimal_count}f}".translate(translation) for value in expected]
    text = io.StringIO()
    for row in [("satellite", "value"), *(("sat0", cell) for cell in cells)]:
        csv.writer(text, delimiter=delimiter, quoting=quoting, lineterminator="\n").writerow(row)
    table = read_table(write_csv(title + text.getvalue().replace("\n", line_end)), ["satellite"])
    try:
        actual = table.get_integers("value") if is_integer else table.get_numbers("value")
    except InputError as error:
        assert "ambiguous" in str(error)
        marked_cells = [cell for cell in cells if "." in cell or "," in cell]
        assert all(len(cell) in (5, 6, 7) and cell[-4] in ".," for cell in marked_cells)
    else:
        assert actual.tolist() == expected


def test_workbooks_give_the_values_of_their_one_table(tmp_path):
    path = tmp_path / "counts.xlsx"
    frame = pd.DataFrame.from_dict(COUNTS, "index", columns=["Forest", "River"]).replace(0, np.nan)
    with pd.ExcelWriter(path) as writer:
        pd.DataFrame({"About": ["March"]}).to_excel(writer, sheet_name="About", index=False)
        frame.to_excel(writer, sheet_name="Counts", startrow=2)
    assert read_counts(path) == COUNTS
    with pytest.raises(InputError, match="written as CSV"):
        write_table(path, ["satellite"], [])

    workbook = openpyxl.load_workbook(path)
    workbook["Counts"]["B4"] = "=1000+250"
    workbook.save(path)
    with pytest.raises(InputError, match=r"row 4: Forest = '=1000\+250'"):
        read_counts(path)
    workbook.copy_worksheet(workbook["Counts"])
    workbook.save(path)
    with pytest.raises(InputError, match="the sheets 'Counts', 'Counts Copy'"):
        read_counts(path)


@pytest.mark.parametrize(
    ("name", "message"), [("a.xlsx", "cannot read the workbook"), ("a.xls", "a table as CSV")]
)
def test_unreadable_binary_tables_name_the_cause(tmp_path, name, message):
    (tmp_path / name).write_bytes(b"\xd0\xcf\x11\xe0")
    with pytest.raises(InputError, match=message):
        read_counts(tmp_path / name)


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("training.optimizer", "'training.algorithm'"),
        ("training.lr", "'training.learning_rate'"),
        ("training.momentum", "'training.server_momentum'"),
        ("trainng.batchsize", "'training.batch_size'"),
        ("data.altitude", "'constellation.altitude_km'"),
        ("energy.voltage", "The keys of [energy] are "),
    ],
)
def test_unknown_keys_get_a_related_suggestion_or_none(name, expected):
    assert expected in suggest_key(name)

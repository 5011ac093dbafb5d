"""Each table or scenario value is read as its author meant it, or refused with the cause."""

import json
import re
import zipfile
from pathlib import Path

import numpy as np
import openpyxl
import pytest
from openpyxl.worksheet.formula import ArrayFormula
from support.commands import QUICK_OPTIONS, run_command

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.constellation.contact_table import read_contact_list
from orbital_rebalancer.constellation.elements import read_element_sets
from orbital_rebalancer.constellation.export import export_contacts
from orbital_rebalancer.constellation.formats.contact_list import read_contacts_csv
from orbital_rebalancer.constellation.formats.ion import read_ion
from orbital_rebalancer.constellation.geometry import LIGHT_SPEED_KM_S
from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.scenario.faults import FAULT_COLUMNS, read_faults
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.tables import read_table

HEADER = "source,target,start_s,end_s,rate_bps"
OMM = {"EPOCH": "2027-03-20T00:00:00", "MEAN_MOTION": "15.05", "ECCENTRICITY": "0.001"}
OMM |= {"INCLINATION": "53", "RA_OF_ASC_NODE": "0", "ARG_OF_PERICENTER": "0", "MEAN_ANOMALY": "0"}
TLE = (
    "1 {0}U 26001A   27005.50000000  .00000100  00000-0  12345-3 0  999\n"
    "2 {0}  53.0000 100.0000 0001000  90.0000  10.0000 15.05000000  100\n"
)


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_text(text, name="table.csv"):
    Path(name).write_text(text, encoding="utf-8")
    return Path(name).absolute()


def write_workbook(rows, merged_ranges=()):
    workbook = openpyxl.Workbook()
    for row in rows:
        workbook.active.append(row)
    for address in merged_ranges:
        workbook.active.merge_cells(address)
    workbook.save("table.xlsx")
    return Path("table.xlsx")


def format_omm(record):
    return f"{','.join(record)}\n{','.join(record.values())}\n"


@pytest.mark.parametrize(
    "text",
    [
        "source;target;start_s;end_s;Rate (Gbps)\ngs0;1.1;0;400;1,125",
        "source;target;version;start_s;end_s;Rate (Gbps)\ngs0;A;2.1;0;400;1,125",
        'source,target,planes,start_s,end_s,Rate (Mbps)\ngs0,A,"0,1",0,400,"1,125"',
    ],
)
def test_text_columns_do_not_set_the_decimal_mark(text):
    with pytest.raises(InputError, match="ambiguous"):
        read_contacts_csv(write_text(text))


def test_number_column_sets_the_decimal_mark_beside_ids_with_points():
    text = "source;target;start_s;end_s;Rate (Gbps);light_s\ngs0;1.1;0;400;1,125;0,5"
    assert read_contacts_csv(write_text(text)).rates_bps.tolist() == [1.125e9]


@pytest.mark.parametrize(
    "row", [["#SPILL!"], ["#REF!"], [ArrayFormula("A2:D3", "=F1:I2")], ["#1", "crash", "sat0", 5]]
)
def test_workbook_row_that_starts_with_a_number_sign_is_no_comment(row):
    with pytest.raises(InputError, match="row 2"):
        read_faults(write_workbook([FAULT_COLUMNS, row]), ["sat0"], 1)


@pytest.mark.parametrize("address", ["B3:B4", "B3:C3", "A3:A4"])
def test_merged_cells_are_refused_with_their_range(address):
    rows = [["Counts"], ["satellite", "a", "b"], ["sat0", 1, 2], ["sat1", 3, 4]]
    table = read_table(write_workbook(rows, [address]), ["satellite"])
    with pytest.raises(InputError, match=f"{address} are merged"):
        [table.get_text(column) for column in table.column_names]


def test_merged_title_comment_and_total_are_skipped():
    rows = [
        ["Plan"],
        HEADER.split(","),
        ["# pass 1"],
        ["gs0", "A", 0, 9, 5],
        ["Total", "", 0, 9, 5],
    ]
    path = write_workbook(rows, ["A1:E1", "A3:E3", "A5:B5"])
    assert read_contacts_csv(path).targets == ["A"]


def test_saved_value_is_refused_if_the_workbook_asks_for_a_calculation():
    path = write_workbook([["satellite", "a"], ["sat0", "=2*100"]])
    with zipfile.ZipFile(path) as archive:
        members = {name: archive.read(name) for name in archive.namelist()}
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in members.items():
            archive.writestr(name, re.sub(rb"</f><v ?/>|</f><v></v>", b"</f><v>7</v>", content))
    assert openpyxl.load_workbook(path, data_only=True).active["B2"].value == 7
    with pytest.raises(InputError, match="cell B2 has no calculated value"):
        read_table(path, ["satellite"]).get_integers("a")


@pytest.mark.parametrize("value", ["20270320", "2027", "61484.5", '"20270320"'])
def test_start_time_is_no_number(value):
    with pytest.raises(InputError, match="start_time"):
        load_scenario(None, [f"constellation.start_time={value}"])


@pytest.mark.parametrize("name", ["link/base.toml", "link/../scenarios/base.toml"])
def test_parent_of_a_link_is_that_of_its_target(name):
    Path("study/scenarios").mkdir(parents=True)
    write_text('constellation.contacts = "../plan.csv"', "study/scenarios/base.toml")
    Path("link").symlink_to("study/scenarios")
    scenario = load_scenario(name, ["constellation.sunlight=link/../sun.csv"])
    assert Path(scenario.constellation.contacts) == Path("study/plan.csv").resolve()
    assert Path(scenario.constellation.sunlight) == Path("study/sun.csv").resolve()


@pytest.mark.parametrize("empty", ["NA", "NaN", "NULL"])
def test_missing_value_is_no_node(empty):
    text = f"{HEADER}\ngs0,A,0,400,1e9\n"
    for row in ("Total,{0},100,900,2e9", "Total,{0},{0},{0},1e9", "{0},{0},{0},{0},{0}"):
        assert read_contacts_csv(write_text(text + row.format(empty))).targets == ["A"]
    with pytest.raises(InputError, match="row 3: target"):
        read_contacts_csv(write_text(f"{text}A,{empty},0,9,1e9"))


@pytest.mark.parametrize(
    ("key", "text"),
    [
        ("constellation.sunlight", "satellite,start_s,end_s,extra\nsat0,0,900,1"),
        ("faults.schedule", "time_s,kind,target,duration_s,extra\n10,crash,sat3,20,1"),
        ("constellation.elements", format_omm(OMM | {"OBJECT_ID": "2027-001A", "extra": "1"})),
    ],
)
def test_skipped_column_is_named(key, text):
    overrides = [f"{key}={write_text(text)}", "training.horizon_s=600", "planner.pilot=false"]
    notices = load_inputs(load_scenario(None, overrides)).notices
    assert any(notice.endswith("skipped unknown columns (1): extra.") for notice in notices)


@pytest.mark.parametrize("name", ["B*", "BSTAR (1/ER)"])
def test_drag_column_under_another_name_is_refused(name):
    with pytest.raises(InputError, match="Name it BSTAR"):
        read_element_sets(write_text(format_omm(OMM | {name: "0.002"})))


@pytest.mark.parametrize(
    "record",
    [
        OMM | {"BSTAR": ""},
        OMM | {"BSTAR": "NA", "NORAD_CAT_ID": "NA"},
        dict(sorted(OMM.items())),
        {name.lower(): value for name, value in OMM.items()},
    ],
)
def test_omm_table_is_recognized_in_every_form(record):
    expected = read_element_sets(write_text(format_omm(OMM)))
    assert read_element_sets(write_text(format_omm(record), "gp.php")) == expected


@pytest.mark.parametrize("number", ["07530", "A0001"])
def test_contacts_name_a_satellite_as_its_tle_does(create_world, number):
    elements = write_text(TLE.format(number), "elements.txt")
    contacts = write_text(f"{HEADER}\ngs0,{number},0,90,1e9")
    assert create_world(elements=elements, contacts=contacts).node_names == (number, "gs0")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (
            "a range 2027/03/20-00:00:00 2027/03/21-00:00:00 1 2 1\n"
            "a contact 2027/03/20-02:00:00 2027/03/20-02:10:00 1 2 9",
            [7200],
        ),
        ("a contact +5 +9 1 2 9\nq\na contact +20 +30 1 2 9", [5]),
        ("@ +100\na contact +5 +9 1 2 9\n@ 0\na contact +5 +9 1 2 9", [105, 5]),
    ],
)
def test_ion_times(text, expected):
    assert read_ion(write_text(text, "plan.ionrc"), None).starts_s.tolist() == expected


@pytest.mark.parametrize(
    "text",
    [
        f"\ufeff{HEADER}\ngs0,A,0,400,1e9\n\ufeff{HEADER}\nA,B,0,9,1e9\n",
        f'{HEADER},notes\ngs0,A,0,400,1e9,"see\n#12"\n# it\'s "open\nA,B,0,9,1e9,\n',
    ],
)
def test_concatenated_tables_and_notes_of_two_lines(text):
    assert read_contacts_csv(write_text(text)).targets == ["A", "B"]


def test_rate_that_changes_in_one_direction_is_exported(create_world):
    text = f"{HEADER},reverse_rate_bps\nA,gs0,0,100,1e9,1e6\nA,gs0,100,200,2e9,1e6"
    world = create_world(contacts=write_text(text), period_s=5000)
    export_contacts(world, Path("export.csv"), None, 600)
    copy = create_world(contacts=Path("export.csv").absolute(), period_s=5000)
    assert sorted(copy.contacts.rows.tolist()) == sorted(world.contacts.rows.tolist())


@pytest.mark.processes
@pytest.mark.parametrize("command", [["export-contacts"], ["plan", *QUICK_OPTIONS]])
def test_text_is_not_written_under_the_name_of_a_workbook(command):
    assert "ends in .csv" in run_command(*command, "--output=plan.xlsx", exit_status=2).stderr
    assert not Path("plan.xlsx").exists()


@pytest.mark.parametrize("links", [{"links.setup_s": 45}, {"links.max_contact_s": 93}])
def test_light_time_of_a_contact_that_starts_or_ends_inside_a_step(create_world, links):
    pattern = {"planes": 6, "satellites_per_plane": 11, "altitude_km": 780, "inclination_deg": 86.4}
    world = create_world(links | {"links.max_range_km": 5000}, **pattern)
    indices = world.contacts.get_overlapping(0, 1200)
    rows = world.contacts.rows[indices]
    rows = rows[(rows["source"] < rows["target"]) & (rows["target"] < world.satellite_count)]
    assert len(rows) > 100
    for source, target, start_s, end_s, _, light_s in rows.tolist():
        pair = world.orbits.select(np.array([source, target]))
        tracks_km = pair.compute_tracks(np.linspace(start_s, end_s, 200))
        range_km = np.linalg.norm(tracks_km[0] - tracks_km[1], axis=1).max()
        assert 0 <= light_s - range_km / LIGHT_SPEED_KM_S <= 1e-6


def test_merge_over_an_empty_row_is_skipped():
    rows = [[*HEADER.split(","), "Notes"], [], ["# pass 1"], [], ["gs0", "A", 0, 9, 5, "note"], []]
    merged_ranges = [f"{column}1:{column}2" for column in "ABCDEF"] + ["A3:E4", "F5:F7"]
    path = write_workbook([*rows, ["gs0", "B", 0, 9, 5]], merged_ranges)
    assert read_contacts_csv(path).targets == ["A", "B"]


def test_station_in_ground_nodes_may_be_named_na():
    path = write_text(f"{HEADER}\nEU,sat1,0,400,1e9\nNA,sat0,0,400,1e9\nTotal,NA,NA,NA,2e9")
    overrides = {"constellation.contacts": path, "ground.nodes": ["NA", "EU"]}
    world = build_world(load_scenario(None, overrides | {"training.horizon_s": 600}))
    assert list(world.node_names) == ["sat0", "sat1", "EU", "NA"]


@pytest.mark.parametrize(("title", "address"), [(["Counts"], "A1:C1"), ([None, "Class"], "B1:C1")])
def test_merged_title_over_a_pivot_table_of_two_classes_is_skipped(title, address):
    path = write_workbook([title, [None, "a", "b"], ["sat0", 1, 2]], [address])
    table = read_table(path, ["satellite"])
    assert (table.column_names, table.get_text("satellite")) == (("satellite", "a", "b"), ["sat0"])


def test_start_time_may_be_a_pandas_timestamp():
    pandas = pytest.importorskip("pandas")
    key = "constellation.start_time"
    scenario = load_scenario(None, {key: pandas.Timestamp("2027-03-20T13:00+01:00")})
    assert scenario == load_scenario(None, {key: "2027-03-20T12:00:00Z"})
    with pytest.raises(InputError, match="start_time = NaT"):
        load_scenario(None, {key: pandas.NaT})


@pytest.mark.parametrize(
    ("header", "cell"), [("Rate (Mbps)", "5"), ("Rate (Gbps)", "2"), ("end_min", "6.1")]
)
def test_contradicting_column_in_another_unit_is_refused(header, cell):
    path = write_text(f"{HEADER},{header}\ngs0,A,0,9,1e9,\ngs0,B,0,400,1e9,{cell}\n")
    with pytest.raises(InputError, match=rf"table.csv, row 3: .*{re.escape(header)}.*'{cell}'"):
        read_contacts_csv(path)
    with select_readers(7):
        assert read_contacts_csv(path).rates_bps.tolist() == [1e9, 1e9]


@pytest.mark.parametrize(
    ("header", "cell"),
    [
        ("Rate (Mbps)", '"1,000"'),
        ("end_min", "6.7"),
        ("end_min", "6"),
        ("End (UTC)", "2027-03-20T00:06:40"),
        ("Rate (uplink)", "5"),
    ],
)
def test_rounded_or_incomparable_second_column_is_skipped_with_a_notice(header, cell):
    contacts = read_contacts_csv(write_text(f"{HEADER},{header}\ngs0,A,0,400,1e9,{cell}\n"))
    assert (*contacts.ends_s, *contacts.rates_bps) == (400, 1e9)
    assert header in "".join(contacts.notices)


def write_omm(record, file_format):
    elements = "".join(f"<{key}>{value}</{key}>" for key, value in record.items())
    lines = "".join(f"{key} = {value}\n" for key, value in record.items())
    texts = {
        "json": json.dumps([record]),
        "xml": f"<omm><segment>{elements}</segment></omm>",
        "kvn": f"CCSDS_OMM_VERS = 2.0\n#BSTAR = 1\n{lines}",
    }
    return write_text(texts[file_format], f"orbits.{file_format}")


@pytest.mark.parametrize("file_format", ["json", "xml", "kvn"])
def test_omm_keywords_are_case_insensitive(file_format):
    path = write_omm(OMM | {"Bstar": "0.002"}, file_format)
    assert read_element_sets(path)[0].bstar == 0.002
    with select_readers(3):
        assert read_element_sets(path)[0].bstar == 0
    assert read_element_sets(write_omm(OMM, file_format))[0].bstar == 0
    with pytest.raises(InputError, match="TIME_SYSTEM"):
        read_element_sets(write_omm(OMM | {"time_system": "TAI"}, file_format))
    with pytest.raises(InputError, match=r"orbits.* 1: .*'B_STAR'.*Name it BSTAR"):
        read_element_sets(write_omm(OMM | {"B_STAR": "0.002"}, file_format))


def test_standard_omm_keyword_takes_precedence():
    record = {"epoch": 5} | OMM | {"BSTAR": "0.002", "b": 6900, "inclination": 0.925}
    (elements,) = read_element_sets(write_omm(record, "json"))
    assert (elements.bstar, elements.inclination) == (0.002, 53)


def test_ion_command_is_selected_by_its_first_letter():
    text = "add contact +5 +9 1 2 9\nadd range +0 +9 1 2 3\nquit\na contact +20 +30 1 2 9"
    contacts = read_contact_list(write_text(text.partition("quit")[0], "plan.txt"), None)
    assert (*contacts.starts_s, *contacts.light_times_s) == (5, 3)
    assert read_ion(path := write_text(text, "plan.ionrc"), None).starts_s.tolist() == [5]
    with select_readers(3):
        assert read_ion(path, None).starts_s.tolist() == [20]
    with pytest.raises(InputError, match="line 2: changing or deleting"):
        read_ion(write_text("a contact +5 +9 1 2 9\ndelete contact +5 1 2", "plan.ionrc"), None)


def test_lower_case_kvn_is_detected():
    path = write_omm(OMM, "kvn")
    expected = read_element_sets(path)
    path.write_text(re.sub(r"(?m)^\w+", lambda match: match[0].lower(), path.read_text()))
    assert read_element_sets(path) == expected


@pytest.mark.parametrize(
    ("headers", "cells"),
    [
        ("Stop time (s)", "60060.25,1e9,60300.25"),
        ("light_s,OWLT (ms)", "100,1e9,0.000,250"),
        ("light_s,OWLT (ms)", "100,1e9,,1300"),
    ],
)
def test_second_column_beyond_the_written_precision_is_refused(headers, cells):
    with pytest.raises(InputError, match=r"row 2: .*states another value"):
        read_contacts_csv(write_text(f"{HEADER},{headers}\ngs0,A,0,{cells}\n"))


@pytest.mark.parametrize(
    ("headers", "cells"),
    [
        ("Rate (Mbps)", "1.2E+09,1234.5"),
        ("Rate (Mbps)", "1234500000,1230"),
        ("end_min", "1e9,7.0"),
        ("light_s,OWLT (ms)", "1e9,,"),
    ],
)
def test_second_column_within_the_written_precision_is_accepted(headers, cells):
    contacts = read_contacts_csv(write_text(f"{HEADER},{headers}\ngs0,A,0,400,{cells}\n"))
    assert contacts.ends_s.tolist() == [400]


@pytest.mark.parametrize("number_type", [float, np.float32])
@pytest.mark.parametrize(("unit", "unit_s"), [("s", 1), ("ms", 0.001), ("min", 60), ("h", 3600)])
def test_second_time_column_in_float32_is_accepted(number_type, unit, unit_s):
    ends_s = np.random.default_rng(0).uniform(1, 1e6, 500)
    others = map(number_type, ends_s.astype(np.float32) / unit_s)
    rows = "".join(f"gs0,A,0,{a},1e9,{b!s}\n" for a, b in zip(ends_s, others, strict=True))
    contacts = read_contacts_csv(write_text(f"{HEADER},Stop time ({unit})\n{rows}"))
    assert contacts.ends_s.tolist() == ends_s.tolist()


@pytest.mark.parametrize(
    ("zero", "other_cells", "accepted_ms"),
    [
        ("0", "0,0", 0),
        ("0.0", ",", 0),
        ("0", "0.004,4", 0.4),
        ("0.0", "0.009999999776482582,12", 3),
        ("0.00", "0.00,2", 3),
    ],
)
def test_zero_has_the_resolution_of_its_column(zero, other_cells, accepted_ms):
    text = f"{HEADER},light_s,OWLT (ms)\ngs0,A,0,9,1e9,{other_cells}\ngs0,B,0,9,1e9,{zero},"
    assert read_contacts_csv(write_text(f"{text}{accepted_ms}\n")).light_times_s[1] == 0
    with pytest.raises(InputError, match=r"row 3: light_s .*states another value, '250'"):
        read_contacts_csv(write_text(f"{text}250\n"))


def test_second_time_column_with_an_exponent_is_accepted():
    text = f"{HEADER},Stop time (ms)\ngs0,A,0,5432.117,1e9,5.43212e+06\n"
    assert read_contacts_csv(write_text(text)).ends_s.tolist() == [5432.117]

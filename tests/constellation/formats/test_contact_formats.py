"""Import and export of the contact plans of ION and HDTN."""

import json
from datetime import UTC, datetime

import numpy as np
import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.constellation.contact_table import resolve_overlaps
from orbital_rebalancer.constellation.export import export_contacts
from orbital_rebalancer.constellation.topology import get_start_time
from orbital_rebalancer.scenario.loader import load_scenario

ABSOLUTE_PLAN = """\
1 1 ''
@ 2027/01/01-00:00:00
a contact +10 +20 1 2 100 0.9  # a comment
a contact 2027/01/01-00:01:00 2027/01/01-00:02:00 2 1 50
a contact 0 0 1 3 0
a contcat +0 +9 1 2 5
"""


@pytest.fixture
def load_plan(create_world):
    def load_contact_world(path, ground_nodes=("1",), **settings):
        return create_world(
            {"ground.nodes": ground_nodes}, contacts=path, period_s=5730, **settings
        )

    return load_contact_world


def list_contacts(world):
    names = world.node_names
    return sorted((names[a], names[b], *rest) for a, b, *rest, _ in world.contacts.rows.tolist())


def get_light_times(world):
    names = world.node_names
    return {(names[row[0]], names[row[1]], row[2]): row[5] for row in world.contacts.rows.tolist()}


def test_ion_ids_may_have_an_allocator(load_plan, write_file):
    lines = ["a contact +0 +9 7.10 7.1 5", f"a contact +0 +9 {(7 << 32) + 1} 7.10 6"]
    path = write_file("a.ionrc", "\n".join([*lines, "a range +0 +9 7.1 7.10 2"]))
    world = load_plan(path, ["7.10"])
    assert world.node_names == ("7.1", "7.10")
    assert get_light_times(world) == {("7.10", "7.1", 0): 2, ("7.1", "7.10", 0): 2}
    with pytest.raises(InputError, match="in quotes"):
        load_plan(path, [7.10])


def test_ion_absolute_times(load_plan, write_file):
    path = write_file("a.ionrc", ABSOLUTE_PLAN)
    world = load_plan(path)
    assert list_contacts(world) == [("1", "2", 10, 20, 800), ("2", "1", 60, 120, 400)]
    assert "unknown commands (1): line 6" in world.notices[0]
    assert "carry no data (1): line 5" in world.notices[1]
    scenario = load_scenario(None, {"constellation.contacts": path})
    assert get_start_time(scenario) == datetime(2027, 1, 1, tzinfo=UTC)
    later = load_plan(path, start_time="2027-01-01T00:01:30Z")
    assert list_contacts(later) == [("2", "1", 0, 30, 400)]


@pytest.mark.parametrize(
    ("file_name", "text", "message"),
    [
        ("a.ionrc", "\na contact +0 +9 1 2", "line 2: expected 'a contact"),
        ("a.ionrc", "a contact +0 +9 1 2 -5", "line 1: expected 'a contact"),
        ("a.ionrc", "a contact +0 tomorrow 1 2 5", "line 1: time 'tomorrow'"),
        ("a.rc", "a range +0 +9 1 2", "line 1: expected 'a range"),
        ("a.rc", "d contact +0 1 2", "line 1: .*not supported"),
        ("a.json", '{"contacts": [{"source": 1}]}', r"`dest`.*contacts\[0\]"),
        ("a.json", '{"contacts":\n[}', "line 2"),
    ],
)
def test_defects_are_refused_with_their_location(load_plan, write_file, file_name, text, message):
    with pytest.raises(InputError, match=f"{file_name}.*{message}"):
        load_plan(write_file(file_name, text))


def test_real_ion_plans(load_plan, shared_data):
    world = load_plan(shared_data / "contact_plans" / "ion_cgr_test.ionrc")
    contacts = list_contacts(world)
    assert ("5", "2", 3600, 3900, 131072 * 8) in contacts
    assert ("2", "5", 3600, 3900, 1024 * 8) in contacts
    assert get_light_times(world)["5", "2", 3600] == 324
    assert world.contacts.end_s == 172_800 - 1800 + 900

    world = load_plan(shared_data / "contact_plans" / "ion_cpsync.ionrc")
    assert world.contacts.rows["rate_bps"].tolist() == [800_000] * 6
    assert "carry no data (4): line 8" in world.notices[0]


def test_real_hdtn_plans(load_plan, shared_data, tmp_path):
    directory = shared_data / "contact_plans"
    world = load_plan(directory / "hdtn_10nodes.json", ["10", "20", "30", "40"])
    assert world.satellite_count == 10
    assert "do not end after they start (6): entry 202" in world.notices[0]
    assert ("1", "2", 0, 60, 1e6) in list_contacts(load_plan(directory / "hdtn_cgrTutorial.json"))

    world = load_plan(directory / "hdtn_contactPlanCutThroughMode_unlimitedRate.json")
    assert world.contacts.rows["rate_bps"].tolist() == [1e12] * 4
    assert "unlimited rate" in world.notices[0]
    export_contacts(world, tmp_path / "copy.json", None, np.inf)
    entries = json.loads((tmp_path / "copy.json").read_text())["contacts"]
    assert [(entry["rateBitsPerSec"], entry["dest"]) for entry in entries[:1]] == [(0, 10)]


@pytest.mark.parametrize("suffix", [".csv", ".ionrc", ".json"])
def test_export_reads_back_with_the_same_capacity(create_world, load_plan, tmp_path, suffix):
    def sum_capacity(world, gap_s=0):
        """gap_s is lost by each contact that starts when another of its pair ends."""
        indices = world.contacts.get_overlapping(0, 3000)
        rows = world.contacts.rows[indices]
        bits = np.zeros((len(world.node_names),) * 2)
        durations_s = np.minimum(rows["end_s"], 3000) - rows["start_s"]
        ends = set(rows[["source", "target", "end_s"]].tolist())
        durations_s -= [gap_s * (row[:3] in ends) for row in rows.tolist()]
        np.add.at(bits, (rows["source"], rows["target"]), durations_s * rows["rate_bps"])
        return bits

    # gs8 sees no satellite, so the exported file does not name it.
    stations = [[latitude, 20 * latitude % 360] for latitude in range(-35, 45, 10)] + [[90, 0]]
    overrides = {"links.max_range_km": 5000, "ground.stations": stations}
    world = create_world(overrides, planes=6, satellites_per_plane=10)
    path = tmp_path / f"plan{suffix}"
    copy = load_plan(path, export_contacts(world, path, None, 3000).ground_nodes)
    assert copy.satellite_count == 60
    assert copy.contacts.end_s == 3000
    expected = sum_capacity(world, gap_s=1 if suffix == ".ionrc" else 0)
    assert sum_capacity(copy) == pytest.approx(expected[:-1, :-1], rel=1e-8)


def test_export_never_adds_capacity(load_plan, write_file, tmp_path):
    text = "source,target,start_s,end_s,rate_bps\n1,2,0.5,9.5,801\n1,3,0.2,0.8,800\n"
    result = export_contacts(load_plan(write_file("a.csv", text)), tmp_path / "b.rc", "ion", 99)
    assert list_contacts(load_plan(tmp_path / "b.rc")) == [
        ("1", "2", 1, 9, 800),
        ("2", "1", 1, 9, 800),
    ]
    assert "rounds to 0 (2)" in result.notices[0]
    one_way = load_plan(write_file("c.ionrc", ABSOLUTE_PLAN))
    with pytest.raises(InputError, match="one-way"):
        export_contacts(one_way, tmp_path / "d.csv", "csv", 99)


RANGE_PLAN = """\
a range +0 +100 1 2 5
a range +100 +200 1 2 6
a range +100 +200 2 1 9
a range +0 +100 3 1 7
a contact +0 +100 1 2 10
a contact +0 +100 2 1 10
a contact +110 +150 1 2 10
a contact +120 +150 2 1 10
a contact +300 +400 1 2 10
a contact +0 +50 1 3 10
a contact +0 +50 2 3 10
"""


@pytest.mark.parametrize("suffix", [".ionrc", ".json"])
def test_ion_ranges_give_light_times_that_an_export_keeps(load_plan, write_file, tmp_path, suffix):
    world = load_plan(write_file("a.ionrc", RANGE_PLAN))
    expected = {("1", "2", 0): 5, ("2", "1", 0): 5, ("1", "2", 110): 6, ("2", "1", 120): 9}
    expected |= {("1", "2", 300): 9, ("1", "3", 0): 7, ("2", "3", 0): 0}
    assert get_light_times(world) == expected
    assert "(2): line 9 (1 to 2), line 11 (2 to 3)" in world.notices[0]
    assert export_contacts(world, tmp_path / f"b{suffix}", None, 999).notices == ()
    assert get_light_times(load_plan(tmp_path / f"b{suffix}")) == expected


def test_merged_contacts_get_the_largest_light_time(load_plan, write_file):
    text = "source,target,start_s,end_s,rate_bps,light_s\n"
    text += "1,2,0,10,8,0.25\n1,2,10,20,8,0.5\n1,2,20,30,9,0.125\n1,2,40,50,8,\n"
    world = load_plan(write_file("a.csv", text))
    assert [get_light_times(world)["2", "1", start_s] for start_s in (0, 20, 40)] == [0.5, 0.125, 0]
    assert "largest light time applies to merged contacts (1)" in world.notices[0]


def test_csv_export_keeps_light_times_and_uplink_rates(create_world, tmp_path):
    layout = {"planes": 6, "satellites_per_plane": 10}
    world = create_world({"links.max_range_km": 5000, "ground.uplink_rate_bps": 2e7}, **layout)
    export_contacts(world, tmp_path / "plan.csv", None, 200)
    copy = create_world(contacts=tmp_path / "plan.csv", **layout)
    assert get_light_times(copy).items() <= get_light_times(world).items()
    expected = [
        (a, b, start_s, min(end_s, 200), rate)
        for a, b, start_s, end_s, rate in list_contacts(world)
        if start_s < 200
    ]
    assert list_contacts(copy) == expected


@pytest.mark.parametrize("uplink_rate_bps", [None, 2e7])
def test_csv_export_keeps_adjoining_rows_separate(create_world, tmp_path, uplink_rate_bps):
    layout = {"planes": 2, "satellites_per_plane": 4, "altitude_km": 6000}
    settings = {"links.max_range_km": 20_000, "ground.uplink_rate_bps": uplink_rate_bps}
    world = create_world(settings, **layout)
    export_contacts(world, tmp_path / "plan.csv", None, 3000)
    expected = world.contacts.rows[world.contacts.get_overlapping(0, 3000)]
    expected["end_s"] = expected["end_s"].clip(max=3000)
    assert len(resolve_overlaps(expected)[0]) < len(expected)
    copy = create_world(contacts=tmp_path / "plan.csv", **layout)
    assert sorted(copy.contacts.rows.tolist()) == sorted(expected.tolist())


def test_only_marked_rows_stay_separate(create_world, write_file):
    rows = [f"gs0,sat0,{start_s},{start_s + 10},5,{{}}\n" for start_s in (0, 10, 20, 30)]
    text = "source,target,start_s,end_s,rate_bps,is_separate\n" + "".join(rows)
    world = create_world(contacts=write_file("a.csv", text.format(1, "", 1, 0)))
    assert {row[2:4] for row in world.contacts.rows.tolist()} == {(0, 20), (20, 40)}
    with pytest.raises(InputError, match=r"is_separate.*expected 0 or 1"):
        create_world(contacts=write_file("b.csv", text.format(0, 2, 0, 0)))


def test_numbered_exports_name_their_nodes(create_world, tmp_path):
    world = create_world(planes=1, satellites_per_plane=25)
    export_contacts(world, tmp_path / "plan.json", None, 100)
    names = json.loads((tmp_path / "plan.json").read_text())["nodeNames"]
    assert (names["1"], names["26"]) == ("sat0", "gs0")
    export_contacts(world, tmp_path / "plan.ionrc", None, 100)
    assert "# node 26: gs0\n" in (tmp_path / "plan.ionrc").read_text()


@pytest.mark.parametrize("file_format", ["ion", "hdtn"])
def test_content_selects_the_format_of_other_suffixes(load_plan, write_file, tmp_path, file_format):
    world = load_plan(write_file("a.ionrc", RANGE_PLAN))
    export_contacts(world, tmp_path / "plan.txt", file_format, 999)
    assert list_contacts(load_plan(tmp_path / "plan.txt")) == list_contacts(world)


def test_hdtn_rate_in_megabits_is_read(load_plan, write_file):
    entry = {"source": 1, "dest": 2, "startTime": 0, "endTime": 60, "rate": 5}
    world = load_plan(write_file("old.json", json.dumps({"contacts": [entry]})))
    assert list_contacts(world) == [("1", "2", 0, 60, 5e6)]


def test_node_ids_from_a_float_column_name_the_same_nodes(load_plan, write_file):
    text = "source,target,start_s,end_s,rate_bps\n1,2.0,0,9,800\n2,3.0,0,9,800\n"
    assert load_plan(write_file("a.csv", text)).node_names == ("2", "3", "1")


@pytest.mark.parametrize(
    ("node_ids", "reader_version", "expected_names"),
    [
        ("1 1.0 2.00", None, {"1", "2"}),
        ("1 1.0 2.00", 8, {"1", "2"}),
        ("1 1.0 2.00", 7, {"1", "1.0", "2.00"}),
        ("1.0 2.0", None, {"1.0", "2.0"}),
        ("1 1.0 1.1", None, {"1", "1.0", "1.1"}),
    ],
)
def test_integer_and_float_ids_beside_a_named_station_are_one_node(
    load_plan, write_file, node_ids, reader_version, expected_names
):
    rows = "".join(f"gs0,{node_id},0,9,800\n" for node_id in node_ids.split())
    path = write_file("a.csv", f"source,target,start_s,end_s,rate_bps\n{rows}")
    with select_readers(reader_version):
        assert set(load_plan(path, ()).node_names) == {*expected_names, "gs0"}


@pytest.mark.parametrize("column", ["owlt", "Light time", "reverse_rate"])
def test_optional_column_without_a_unit_is_refused(load_plan, write_file, column):
    text = f"source,target,start_s,end_s,rate_bps,{column}\n1,2,0,9,800,2\n"
    with pytest.raises(InputError, match=f"the column '{column}' has no unit"):
        load_plan(write_file("a.csv", text))


def test_delayed_contact_keeps_the_opposite_light_time(create_world, write_file, tmp_path):
    keys = ("source", "dest", "startTime", "endTime", "rateBitsPerSec", "owlt")
    rows = [(9, 1, 0, 90, 800, 0), (1, 2, 10, 20, 1600, 2)]
    rows += [(1, 2, 20, 30, 800, 1), (2, 1, 20, 40, 800, 1)]
    text = json.dumps({"contacts": [dict(zip(keys, row, strict=True)) for row in rows]})
    overrides = {"ground.nodes": ["9"], "constellation.period_s": 5700}
    world = create_world(overrides, contacts=write_file("plan.json", text))
    export_contacts(world, path := tmp_path / "plan.ionrc", None, 100)
    actual = create_world(overrides, contacts=path).contacts.rows
    assert actual["light_s"].tolist() == world.contacts.rows["light_s"].tolist()

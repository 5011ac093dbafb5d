import json
import struct

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.constellation.contact_table import resolve_overlaps
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.contact_file import upgrade_contacts_v1

HEADER = "source,target,start_s,end_s,rate_bps\n"
CONTACTS = HEADER + "b10,b2,0,100,1.5e9\ngs0,b2,50,400,1e9\n"
WALKER_CONTACTS = HEADER + "sat30,sat2,0,100,1e9\ngs1,sat2,50,400,1e9\n"


@pytest.fixture
def load_tables(create_world, write_file):
    def load_table_world(settings=None, period_s=3600, **tables):
        paths = {key: write_file(f"{key}.csv", text) for key, text in tables.items()}
        return create_world(settings, period_s=period_s, **paths)

    return load_table_world


def test_rows_are_full_duplex_and_mirrored_rows_are_one_contact(load_tables):
    world = load_tables(contacts=CONTACTS + "b2,b10,0,100,1.5e9\n")
    assert world.node_names == ("b2", "b10", "gs0")
    assert sorted(world.contacts.rows.tolist()) == [
        (0, 1, 0, 100, 1.5e9, 0),
        (0, 2, 50, 400, 1e9, 0),
        (1, 0, 0, 100, 1.5e9, 0),
        (2, 0, 50, 400, 1e9, 0),
    ]
    assert world.contacts.end_s == 400
    assert len(world.contacts.get_overlapping(100, np.inf)) == 2
    assert len(world.contacts.get_overlapping(400, 5000)) == 0
    assert world.get_subpoints([0]) is None
    assert "always sunlit" in world.notices[0]


def test_spreadsheet_export_equals_the_clean_table(load_tables):
    text = (
        "\ufeffMy plan;;;;\r\nSource;Target;Start (s);END_S;rate_bps\r\n;;;;\r\n"
        " b10 ;B2;0;100,0;1,5E+09\r\nGS0;b2;50;400;1000000000\r\n"
    )
    expected = load_tables(contacts=CONTACTS).contacts.rows
    assert np.array_equal(load_tables(contacts=text).contacts.rows, expected)


def test_contacts_without_data_are_named(load_tables):
    extra = "b2,b10,200,300,0\nb2,b10,7,7,1\nb2,b10,-9,-1,1\ngs0,gs1,0,9,1\nb10,b2,90,120,2e9\n"
    notices = "\n".join(load_tables(contacts=CONTACTS + extra).notices)
    assert "carry no data (1): row 4 (b2 to b10)" in notices
    assert "do not end after they start (1): row 5" in notices
    assert "end before mission time 0 (1): row 6" in notices
    assert "join two stations (1): row 7" in notices
    assert "overlap (1): b2 to b10 from 0 s" in notices


@given(st.lists(st.tuples(*[st.integers(0, limit) for limit in (1, 20, 8, 2)]), max_size=12))
@settings(deadline=None)
def test_overlaps_resolve_to_the_highest_rate(entries):
    rows = [(pair, 2, start, start + 1 + length, 1 + rate) for pair, start, length, rate in entries]
    expected, actual = np.zeros((2, 2, 30))
    for source, _, start, end, rate in rows:
        expected[source, start:end] = np.maximum(expected[source, start:end], rate)
    resolved = resolve_overlaps(np.array([(*row, 0) for row in rows], CONTACT))[0]
    for source, _, start, end, rate, _ in resolved.tolist():
        actual[source, int(start) : int(end)] += rate
    assert np.array_equal(actual, expected)


def test_walker_names_keep_their_computed_eclipses(create_world, load_tables):
    world = load_tables(contacts=WALKER_CONTACTS, period_s=None)
    assert world.node_names == ("sat2", "sat30", "gs1")
    assert world.plane_indices.tolist() == [0, 1]
    assert world.station_coordinates_deg.tolist() == [[53.3, -6.3]]
    expected = create_world().energy.select(30).sunlight
    assert np.array_equal(world.energy.select(1).sunlight, expected)
    assert "not in this file (598)" in world.notices[0]


def test_sunlight_table_replaces_only_the_eclipses_of_walker_names(load_tables):
    tables = {"contacts": WALKER_CONTACTS + "sat2,sat3,0,100,1e9\n"}
    tables["sunlight"] = "satellite,start_s,end_s\nsat2,0,70\nsat3,0,9000\nsat30,0,9000\n"
    world = load_tables(**tables)
    assert world.plane_indices.tolist() == [0, 0, 1]
    assert world.energy.select(0).sunlight["end_s"].tolist() == [70]
    with select_readers(8):
        assert load_tables(**tables).orbits is None


def test_contact_ids_match_elements_by_name_or_number(create_world, write_file, shared_data):
    elements = shared_data / "orbits" / "oneweb.tle"
    text = HEADER + "oneweb-0010,44057,0,9,1\ngs0,44057,0,9,1\n"
    world = create_world(elements=elements, contacts=write_file("a.csv", text))
    assert world.node_names == ("44057", "oneweb-0010", "gs0")
    assert world.orbits.names == ("ONEWEB-0012", "ONEWEB-0010")
    with pytest.raises(InputError, match=r"row 4 .*'x' is not in constellation\.elements"):
        create_world(elements=elements, contacts=write_file("a.csv", text + "x,gs0,0,9,1\n"))


def test_sunlight_table_sets_the_income_and_ends_the_plan(load_tables):
    sunlight = "satellite,start_s,end_s\nsat1,600,905\nsat1,-5,200\nsat1,100,360\n"
    world = load_tables({"constellation.planes": 1}, sunlight=sunlight)
    assert world.energy.sunlight.tolist() == [(1, 0, 360), (1, 600, 905)]
    expected_wh = [(24 - 10) / 6, 96 * 0.1 + 24 / 15 - 10 / 6]
    assert world.energy.get_net_income_wh(0, 600)[:2] == pytest.approx(expected_wh)
    assert "always in eclipse (24): sat0, sat2" in world.notices[0]
    indices = world.contacts.get_overlapping(0, 5000)
    assert world.contacts.rows[indices]["end_s"].max() == world.contacts.end_s == 905


def test_overrides_replace_only_filled_cells(load_tables):
    overrides = "satellite,Idle_W,tiles_per_s,allowance_wh_per_orbit\nb10,,5,200\nb2,12,,\n"
    world = load_tables(contacts=CONTACTS, overrides=overrides)
    assert world.energy.idle_w.tolist() == [12, 10]
    assert world.tiles_per_s.tolist() == [50, 5]
    assert world.energy.eclipse_income_w.tolist() == [24, 50]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"contacts": CONTACTS + "b2,b10,0,9,-1\n"}, "row 4: rate_bps"),
        ({"contacts": CONTACTS + "b2,b10,9,0,1\n"}, "row 4: end_s"),
        ({"contacts": CONTACTS + "b2,B2,0,9,1\n"}, "row 4: .*same node"),
        ({"contacts": CONTACTS + ",b2,0,9,1\n"}, "row 4: source"),
        ({"contacts": CONTACTS + "b2\u200b,b10,0,9,1\n"}, "row 4: source.*visible"),
        ({"contacts": HEADER}, "0 satellites"),
        ({"contacts": HEADER + "a,b,0,9,1\n"}, "no ground station"),
        ({"contacts": HEADER + "a,gs,0,9,0\n"}, "no contact with a ground station"),
        ({"settings": {"ground.nodes": ["b3"]}}, "ground.nodes has 'b3'"),
        ({"period_s": None}, "period_s is required"),
        ({"sunlight": "satellite,start_s,end_s\nb3,0,9\n"}, "row 2: .*unknown satellite"),
        ({"sunlight": "satellite,start_s,end_s\nb2,9,0\n"}, "row 2: end_s"),
        ({"overrides": "satellite,idle_w\ngs0,1\n"}, "row 2: .*unknown satellite"),
        ({"overrides": "satellite,idle_w\nb2,1\nb2,2\n"}, "row 3: .*earlier row"),
        ({"overrides": "satellite,idel_w\nb2,1\n"}, "unknown column 'idel_w'"),
        ({"overrides": "satellite,battery_wh\nb2,40\n"}, "row 2: reserve_wh = 48 is above"),
        ({"overrides": "satellite,tiles_per_s\nb2,0\n"}, "row 2: tiles_per_s"),
        ({"overrides": "satellite,eclipse_factor\nb2,2\n"}, "row 2: eclipse_factor"),
        ({"overrides": "satellite,idle_w\nb10,900\n"}, "idle load alone.*b10"),
        ({"overrides": "satellite,compute_w\nb10,1e9\n"}, "compute_w .*above the limit"),
    ],
)
def test_bad_tables_are_refused(load_tables, arguments, message):
    with pytest.raises(InputError, match=message):
        load_tables(**{"contacts": CONTACTS} | arguments)


def test_oversized_world_is_refused(create_world):
    with pytest.raises(InputError, match=r"horizon_s.*above the limit"):
        create_world({"training.horizon_s": 1e8})


def test_stored_contacts_of_format_1_get_a_light_time_of_zero():
    rows = [(0, 1, 0.5, 9.0, 1e9), (7, 2, 3.0, 4.0, 5.0)]
    data = b"".join(struct.pack("<iiddd", *row) for row in rows) + b"torn"
    assert np.frombuffer(upgrade_contacts_v1(data), CONTACT).tolist() == [(*r, 0) for r in rows]
    assert upgrade_contacts_v1(b"") == b""


def test_a_commented_row_adds_no_satellite(load_tables):
    world = load_tables(contacts=WALKER_CONTACTS + "#sat2,sat3,0,9,1e9\n")
    assert world.node_names == ("sat2", "sat30", "gs1")
    assert world.orbits is not None
    world = load_tables(contacts=WALKER_CONTACTS + "sta2,sat3,0,9,1e9\n")
    assert "not in the Walker pattern (1): sta2" in world.notices[0]


def test_satellite_series_that_start_with_gs_are_not_stations(load_tables):
    text = HEADER.replace("\n", ",delay\n") + "GSAT-30,GS Athens,0,9,1,\ngsat0101,GSFC,0,9,1,\n"
    world = load_tables(contacts=text)
    assert world.node_names[: world.satellite_count] == ("GSAT-30", "gsat0101")
    assert world.notices[0].endswith("start with 'gs' (1): GSFC.")
    assert world.notices[1].endswith("skipped unknown columns (1): delay.")


@pytest.mark.parametrize(("start_s", "notice_count"), [(10, 0), (1_700_000_000, 1)])
def test_plan_after_the_horizon_gives_a_notice(create_world, write_file, start_s, notice_count):
    times = {"startTime": start_s, "endTime": start_s + 100, "rateBitsPerSec": 10**9, "owlt": 0}
    contacts = [
        {"contact": index, "source": source, "dest": target, **times}
        for index, (source, target) in enumerate([(1, 2), (2, 1), (1, 3), (3, 1)])
    ]
    path = write_file("plan.json", json.dumps({"contacts": contacts}))
    world = create_world({"ground.nodes": ["3"]}, contacts=str(path), period_s=6000)
    assert sum("no contact starts before" in notice for notice in world.notices) == notice_count

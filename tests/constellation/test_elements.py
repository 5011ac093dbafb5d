import json
import pickle

import numpy as np
import pytest
from sgp4.io import fix_checksum
from support.element_sets import RECORD

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.elements import read_element_sets

# An invented satellite in both formats.
LINE_1 = fix_checksum("1 90001U 26001A   26343.75000000  .00000100  00000+0  25000-3 0  999")
LINE_2 = fix_checksum("2 90001  87.9000 193.0000 0001000  96.0000 263.0000 13.16000000 1234")
TIMES_S = np.array([0.0, 5000, 86400])
SHORT_RUN = {"training.horizon_s": 600}


def format_csv(record, delimiter=","):
    return delimiter.join(record) + "\n" + delimiter.join(map(str, record.values())) + "\n"


@pytest.mark.parametrize(
    ("file_name", "text", "expected_name"),
    [
        ("a.tle", f"\ufeffDEMO-1       \r\n{LINE_1}\r\n\r\n{LINE_2}  \r\n", "DEMO-1"),
        ("a.txt", f"0 DEMO-1\n{LINE_1[:68]}\n{LINE_2[:68]}", "DEMO-1"),
        ("a.tle", f"{LINE_1[:61]}\n{LINE_2[:63]}\n", "90001"),
        ("a.tle", f"{LINE_1[:68]}\n{LINE_2[:68]}".replace("90001", "   25"), "25"),
        ("a.tle", f"{LINE_1[:68]}\n{LINE_2[:68]}".replace("90001", "A0178"), "100178"),
        ("a.json", json.dumps([RECORD | {"NORAD_CAT_ID": 799_999_999}]), "DEMO-1"),
        ("a.json", json.dumps([{key: str(value) for key, value in RECORD.items()}]), "DEMO-1"),
        ("a.json", json.dumps([RECORD | {"EPOCH": "2026-12-09T20:00:00.0+02:00"}]), "DEMO-1"),
        ("a.csv", format_csv(RECORD | {"BSTAR": ".25E-3", "OBJECT_NAME": ""}), "90001"),
        ("a.CSV", format_csv(RECORD, ";").replace(".", ",").lower(), "demo-1"),
    ],
)
def test_every_form_gives_the_same_orbit(create_world, write_file, file_name, text, expected_name):
    settings = {"start_time": "2026-12-10T00:00:00Z"}
    expected = create_world(elements=write_file("b.tle", f"{LINE_1}\n{LINE_2}"), **settings)
    world = create_world(elements=write_file(file_name, text), **settings)
    assert world.node_names[0] == expected_name
    expected_km = expected.orbits.compute_tracks(TIMES_S)
    assert world.orbits.compute_tracks(TIMES_S) == pytest.approx(expected_km, abs=1e-3)


@pytest.mark.parametrize(
    ("file_name", "text", "message"),
    [
        ("a.tle", f"X\n{' '.join(LINE_1.split())}\n{LINE_2}", "line 2: .*spaces collapsed"),
        ("a.tle", f"{LINE_1}\n{' '.join(LINE_2.split())}", "line 2: .*spaces collapsed"),
        ("a.tle", f"{LINE_1}\n{LINE_2}".replace(" ", "\xa0"), "line 1: .*non-breaking"),
        ("a.tle", f"{LINE_1}\n{LINE_2.replace('87.9', '87.8')}", "line 2: the checksum"),
        ("a.tle", f"X\n{LINE_1}\nY\n{LINE_1}\n{LINE_2}", "line 3: expected line 2"),
        ("a.tle", f"{LINE_1}\n{LINE_2}\n{LINE_1}", "line 3: the file ends"),
        ("a.tle", f"{LINE_1}\n{LINE_2[:68].replace('90001', '90002')}", "numbers .* differ"),
        ("a.tle", f"{LINE_1}\n{LINE_2[:52]} 0.00000000", "lines 1 and 2: .*MEAN_MOTION"),
        ("a.tle", "\n", "0 element sets"),
        ("a.json", json.dumps([RECORD, RECORD | {"ECCENTRICITY": 1.5}]), "entry 2: .*ECCENTRICITY"),
        ("a.json", json.dumps([RECORD | {"MEAN_ELEMENT_THEORY": "DSST"}]), "MEAN_ELEMENT_THEORY"),
        ("a.json", '[\n{"EPOCH": ', "line 2"),
        ("a.csv", format_csv(RECORD | {"EPOCH": "2026-12-09"}), "row 2: EPOCH"),
        ("a.csv", format_csv(RECORD | {"EPOCH": "46365.75"}), "row 2: EPOCH"),
    ],
)
def test_defects_are_refused_with_their_location(write_file, file_name, text, message):
    with pytest.raises(InputError, match=f"{file_name}.*{message}"):
        read_element_sets(write_file(file_name, text))


def test_repeated_numbers_and_names(create_world, write_file):
    older = RECORD | {"EPOCH": "2026-12-01T00:00:00", "MEAN_MOTION": 15}
    records = [older, RECORD, older, RECORD | {"NORAD_CAT_ID": 7}]
    world = create_world(elements=write_file("a.json", json.dumps(records)))
    assert world.node_names[:3] == ("DEMO-1 (90001)", "DEMO-1 (7)", "gs0")
    assert world.energy.period_s == pytest.approx(86400 / 13.16)
    assert "nearest to the start (2)" in world.notices[0]


def test_decaying_satellite_is_skipped_by_name(create_world, write_file):
    decaying = RECORD | {"OBJECT_NAME": "LOW", "NORAD_CAT_ID": 1, "MEAN_MOTION": 16.4, "BSTAR": 0.1}
    expected = create_world(elements=write_file("a.json", json.dumps([RECORD])))
    world = create_world(elements=write_file("b.json", json.dumps([decaying, RECORD])))
    assert world.node_names == expected.node_names
    assert np.array_equal(world.energy.sunlight, expected.energy.sunlight)
    assert "cannot propagate" in world.notices[0]
    assert world.notices[0].endswith("(1): LOW.")
    with pytest.raises(InputError, match=r"cannot propagate.*LOW"):
        create_world(elements=write_file("c.json", json.dumps([decaying])))


def test_stale_elements_are_reported(create_world, write_file):
    path = write_file("a.json", json.dumps([RECORD]))
    assert create_world(elements=path).notices == ()
    assert "unreliable" in create_world(elements=path, start_time="2027-03-20T00:00:00Z").notices[0]


def test_oneweb_tle_and_omm_agree(create_world, shared_data):
    tle, omm, table = (
        create_world(SHORT_RUN, elements=shared_data / "orbits" / name)
        for name in ("oneweb.tle", "oneweb_omm.json", "oneweb_omm.csv")
    )
    assert tle.satellite_count == table.satellite_count == 651
    assert tle.node_names == omm.node_names
    copy = pickle.loads(pickle.dumps(omm))
    assert (
        np.abs(tle.orbits.compute_tracks(TIMES_S) - copy.orbits.compute_tracks(TIMES_S)).max()
        < 0.02
    )
    for world in (tle, table):
        radii_km = np.linalg.norm(world.orbits.compute_tracks(TIMES_S), axis=2)
        assert np.median(radii_km) - 6378 == pytest.approx(1200, abs=15)
        assert np.count_nonzero(np.bincount(world.plane_indices) > 40) == 12


def test_starlink_names_the_satellites_that_decay(create_world, shared_data):
    world = create_world(elements=shared_data / "orbits" / "starlink.tle")
    assert world.satellite_count == 10_476
    assert world.notices[0].endswith("(2): STARLINK-31000, STARLINK-31391.")


def test_alpha5_file(create_world, shared_data):
    path = shared_data / "orbits" / "alpha5_last30days_derived.tle"
    element_sets = read_element_sets(path)
    assert len(element_sets) == 256
    assert element_sets[0].norad_cat_id == 100_404
    with pytest.raises(InputError, match=r"idle load alone.*MTG-I2, with a period of"):
        create_world(elements=path)
    assert create_world({"energy.idle_w": 1}, elements=path).satellite_count == 254

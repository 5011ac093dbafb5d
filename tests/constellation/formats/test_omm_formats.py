"""OMM in each encoding, against the OMM reader of the sgp4 package."""

import io
import json
from datetime import datetime

import numpy as np
import pytest
from sgp4 import omm
from sgp4.api import Satrec, jday

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.constellation.elements import read_element_sets

SECTIONS = {
    "metadata": {"OBJECT_NAME": "TEST [+]", "OBJECT_ID": "2026-001A", "REF_FRAME": "TEME"},
    "meanElements": {
        "EPOCH": "2026-03-01T06:30:00.250000", "MEAN_MOTION": "15.05", "ECCENTRICITY": ".0002",
        "INCLINATION": "053.1", "RA_OF_ASC_NODE": "+120", "ARG_OF_PERICENTER": "40.",
        "MEAN_ANOMALY": "7",
    },
    "tleParameters": {
        "EPHEMERIS_TYPE": "0", "CLASSIFICATION_TYPE": "U", "NORAD_CAT_ID": "00901",
        "ELEMENT_SET_NO": "999", "REV_AT_EPOCH": "5", "BSTAR": "-.11E-3",
        "MEAN_MOTION_DOT": ".1E-5", "MEAN_MOTION_DDOT": "0",
    },
}  # fmt: skip
RECORD = {key: value for section in SECTIONS.values() for key, value in section.items()}


def format_section(name):
    fields = "".join(f"<{key}>{value}</{key}>\n" for key, value in SECTIONS[name].items())
    return f"<{name}>{fields}</{name}>"


XML = (
    f'<?xml version="1.0" encoding="UTF-8"?>\n<ndm><omm><body><segment>{format_section("metadata")}'
    f"<data>{format_section('meanElements')}{format_section('tleParameters')}</data>"
    "</segment></body></omm></ndm>"
)
KVN = "CCSDS_OMM_VERS = 2.0\nCOMMENT a = b\n" + "".join(f"{k} = {v}\n" for k, v in RECORD.items())
ENCODINGS = {
    "xml": XML,
    "xml_namespace": XML.replace("<ndm>", '<ndm xmlns="urn:ccsds:schema:ndmxml">'),
    "kvn": KVN,
    "kvn_units": KVN.replace("15.05", "15.05 [rev/day]").replace("03-01T", "060T"),
    "lower_case": KVN.replace("TEME", "teme") + "TIME_SYSTEM = utc\nCENTER_NAME = earth\n",
    "theory_tle": KVN + "MEAN_ELEMENT_THEORY = TLE\n",
    "bstar_unit": KVN.replace("-.11E-3", "-.11E-3 [1/[Earth radii]]"),
    "keywords_in_comment": KVN.replace("a = b", "MEAN_MOTION and ECCENTRICITY are mean values"),
    "semi_major_axis": KVN.replace(
        "MEAN_MOTION = 15.05",
        f"SEMI_MAJOR_AXIS = {np.cbrt(398600.8 * (86400 / 15.05 / 2 / np.pi) ** 2)} [km]",
    ),
    "long_epoch": KVN.replace(".250000", ".250000000000Z").replace("\n", "\r"),
    "combined_ndm": XML.replace("<omm>", "<opm><body><segment/></body></opm><omm>"),
    "single_omm": XML.replace("<ndm>", "").replace("</ndm>", ""),
    "json_object": json.dumps(RECORD),
    "json_array": json.dumps([RECORD], indent=1),
    "csv": f"{','.join(RECORD)}\n{','.join(RECORD.values())}\n",
    "float_ids": json.dumps(RECORD | {"NORAD_CAT_ID": "901.0", "EPHEMERIS_TYPE": "0.0"}),
    "history": KVN.replace("03-01", "02-20") + KVN + KVN.replace("03-01", "03-25"),
}


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_every_encoding_gives_the_position_of_the_reference(create_world, write_file, encoding):
    reference = Satrec()
    omm.initialize(reference, next(omm.parse_xml(io.StringIO(XML))))
    expected_km = reference.sgp4(*jday(2026, 3, 2, 0, 0, 0))[1]
    path = write_file("gp.php", ENCODINGS[encoding])
    orbits = create_world(elements=path, start_time="2026-03-02T00:00:00Z").orbits
    assert (orbits.names, orbits.element_sets[0].norad_cat_id) == (("TEST [+]",), 901)
    assert orbits.compute_tracks(np.zeros(1))[0, 0] == pytest.approx(expected_km, abs=1e-3)


def test_tle_parameters_are_optional_and_an_epoch_may_be_a_leap_second(write_file):
    text = KVN.partition("EPHEMERIS_TYPE")[0].replace("2026-03-01T06:30:00", "2016-366T23:59:60")
    (elements,) = read_element_sets(write_file("elements.txt", text))
    assert (elements.bstar, elements.epoch) == (0, datetime(2017, 1, 1, 0, 0, 0, 250000))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (XML[:-9], "not well-formed XML.*line"),
        (XML.replace("<INCLINATION>", '<INCLINATION units="rad">'), "segment 1: INCLINATION is in"),
        (KVN.replace("TEME", "GCRF"), "message at line 1.*REF_FRAME"),
        (KVN + "CENTER_NAME = MOON\n", "CENTER_NAME"),
        (KVN.replace("MEAN_MOTION = 15.05", "SEMI_MAJOR_AXIS = 0"), "SEMI_MAJOR_AXIS"),
        (KVN.replace("15.05", "fast"), "MEAN_MOTION"),
        (KVN.replace("03-01T", "366T"), "EPOCH"),
        (KVN + "EPOCH = 2026-01-01T00:00:00\n", "line 21: expected CCSDS_OMM_VERS"),
    ],
    ids=lambda value: value[-20:],
)
def test_defects_are_refused_with_their_location(create_world, write_file, text, message):
    with pytest.raises(InputError, match=message):
        create_world(elements=write_file("elements.txt", text))

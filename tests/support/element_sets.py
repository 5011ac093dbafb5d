"""An orbital element set."""

RECORD = {
    "OBJECT_NAME": "DEMO-1",
    "EPOCH": "2026-12-09T18:00:00",
    "MEAN_MOTION": 13.16,
    "ECCENTRICITY": 0.0001,
    "INCLINATION": 87.9,
    "RA_OF_ASC_NODE": 193,
    "ARG_OF_PERICENTER": 96,
    "MEAN_ANOMALY": 263,
    "NORAD_CAT_ID": 90001,
    "BSTAR": 0.00025,
}

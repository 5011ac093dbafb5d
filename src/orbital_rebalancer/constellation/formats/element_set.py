"""One satellite's mean elements, whichever format they came from."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

Angle = Annotated[float, Meta(ge=-360, le=360)]


class ElementSet(Struct, frozen=True, rename="upper"):
    """The OMM fields that SGP4 uses. Angles are degrees; mean_motion is revolutions per day."""

    epoch: datetime
    mean_motion: Annotated[float, Meta(ge=0.01, le=20)]
    eccentricity: Annotated[float, Meta(ge=0, lt=1)]
    inclination: Annotated[float, Meta(ge=0, le=180)]
    ra_of_asc_node: Angle
    arg_of_pericenter: Angle
    mean_anomaly: Angle
    bstar: Annotated[float, Meta(ge=-1000, le=1000)] = 0.0
    norad_cat_id: Annotated[int, Meta(ge=0)] | None = None
    object_name: str | None = None
    # Elements of another theory, frame or time scale would propagate to wrong positions.
    ephemeris_type: Literal[0, 2, 3] = 0
    mean_element_theory: Literal["SGP4", "SGP/SGP4", "SDP4", "SGP4/SDP4", "TLE"] = "SGP4"
    center_name: Literal["EARTH"] = "EARTH"
    ref_frame: Literal["TEME", "TEME OF DATE"] = "TEME"
    time_system: Literal["UTC"] = "UTC"

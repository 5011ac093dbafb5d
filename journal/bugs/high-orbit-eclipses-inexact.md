# Eclipses of high orbits were up to 6 s off

**Found by** an independent comparison with Skyfield. The documented limit is 3 s for SGP4.

**Cause.** The Sun's direction included aberration, and omitted perturbations and parallax. A geostationary satellite takes 2.4 s for 0.01 degrees.

**Fix.** Orbits with a period above 5 hours use a direction within 0.004 degrees, from the satellite. The largest errors of about 80 edges each fell from 6.4 s to 0.8 s for GPS orbits,
and from 2.5 s to 0.4 s for geostationary ones. Without parallax, a grazing eclipse was still 5 s off. Runs of formats 1 to 5 keep their eclipses.

**Rejected.** Using it for low orbits, whose errors were below 0.2 s, would change every result.

**Cost.** Results with high orbits change slightly. No model bounds the error of an eclipse that only just touches the shadow.

**Test.** `test_eclipses_of_a_high_orbit` in `tests/constellation/test_skyfield.py`.

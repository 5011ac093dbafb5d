# A crashed station transmitted a parcel

## Symptom
The independent test of the core crashed a station for 19 of the 20 s of a lease's uplink. The mission time did not change.

## Cause
The time service tests a link only at a hop's end, and restarted only the hops of a satellite that had recovered.

## Fix
When an outage of the sending station or of the coordinator ends within a hop, the parcel is routed again from that time. It is known
not to have arrived, so an energy budget does not drop it.

## Cost
Such a parcel arrives up to one hop later.

## Test
`tests/protocol/orbit/test_station_outages.py`.

# The example study

## The values, fixed before any method was run

| Value | Source |
|---|---|
| 207 satellites, 12 stations, 363,492 images a day | The fleet of the OrbitalBrain paper, which has 363,563. 1,756 for each satellite is the nearest whole number. |
| Orbits, link rates, batteries, 100 MB tiles, 1 tile/s | The description of a fleet like Planet's that earlier testers used, unchanged. They are assumptions from public descriptions, not measurements. |
| A model of 9 MB | MobileNetV2 with ten classes. That description had 45 MB, which takes 1,440 s over its uplink. No pass is that long, so the federated baselines could hardly have trained. |
| 50 tiles/s on the ground | An assumption: one data-centre GPU against an embedded one. |
| The default mapping of land cover | It gives 76% water. Planet images mostly land, but the grid does not separate lakes from oceans, and `SeaLake` needs a source. |

"""Print a fault table in which 2% of the satellites crash or pause, spread over SPAN_S.

python benchmarks/scale_faults.py SPAN_S SCENARIO [KEY=VALUE ...] > faults.csv
"""

import csv
import random
import sys

from orbital_rebalancer.constellation.world import build_world
from orbital_rebalancer.scenario.loader import load_scenario

span_s, world = float(sys.argv[1]), build_world(load_scenario(sys.argv[2], sys.argv[3:]))
rng, writer = random.Random(0), csv.writer(sys.stdout)
writer.writerow(["time_s", "kind", "target", "duration_s"])
for name in rng.sample(world.node_names[: world.satellite_count], world.satellite_count // 50):
    kind = rng.choice(["crash", "pause"])
    writer.writerow([f"{rng.uniform(0, span_s):.1f}", kind, name, f"{rng.uniform(30, 120):.1f}"])

"""Print a fault table in which 2% of the satellites crash or pause, spread over SPAN_S.

python benchmarks/scale_faults.py SATELLITE_COUNT SPAN_S > faults.csv
"""

import random
import sys

satellite_count, span_s, rng = int(sys.argv[1]), float(sys.argv[2]), random.Random(0)
print("time_s,kind,target,duration_s")
for satellite in rng.sample(range(satellite_count), satellite_count // 50):
    kind = rng.choice(["crash", "pause"])
    print(f"{rng.uniform(0, span_s):.1f},{kind},sat{satellite},{rng.uniform(30, 120):.1f}")

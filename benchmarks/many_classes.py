"""Write 6,200 images of 16 pixels in 62 classes. A class is a noisy 4 x 4 colour pattern.

python benchmarks/many_classes.py OUTPUT.npz
"""

import sys

import numpy as np

CLASS_COUNT = 62

rng, labels = np.random.default_rng(0), np.arange(CLASS_COUNT).repeat(100)
patterns = rng.normal(0, 20, (CLASS_COUNT, 4, 4, 3)).repeat(4, 1).repeat(4, 2)
images = 128 + patterns[labels] + rng.normal(0, 40, (len(labels), 16, 16, 3))
np.savez(sys.argv[1], images=images.clip(0, 255).astype(np.uint8), labels=labels)

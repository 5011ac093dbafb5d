"""Seeds the global generators, from which a user's algorithm or module may draw."""

import random

import numpy as np
from xxhash import xxh3_128_digest


def seed_python_and_numpy(entropy: bytes) -> None:
    """Forked satellites would otherwise share NumPy's state, and neither would follow the seed."""
    digest = xxh3_128_digest(entropy)
    np.random.seed(np.frombuffer(digest, "<u4"))
    random.seed(digest)

"""PyTorch modules as models. Only scenarios that use one import this package."""

import os

# oneDNN and PyTorch's wrapper of it each cache 1,024 kernels. With varying batch sizes, that grew
# to 45 MiB in every satellite (journal/tensor-streams.md).
os.environ.setdefault("ONEDNN_PRIMITIVE_CACHE_CAPACITY", "128")
os.environ.setdefault("LRU_CACHE_CAPACITY", "32")

"""Converts the MODIS MCD12C1 land-cover map to the grid that data.landcover reads.

    python convert_landcover.py MAP.tif landcover_igbp.npz

MAP.tif is the product's layer of IGBP classes: 3,600 x 7,200 pixels with the values 0 to 16.
docs/guides/install.md says where to get it.
"""

import sys

import numpy as np
import tifffile

from orbital_rebalancer.datasets.landcover import DEFAULT_MAPPING

CLASS_NAMES = list(DEFAULT_MAPPING)  # in the order of the IGBP class numbers

map_path, output_path = sys.argv[1:]
# Each cell of 0.5 degrees has 10 x 10 pixels, so a count of pixels is a percentage.
cells = tifffile.imread(map_path).reshape(360, 10, 720, 10)
percent = np.stack([(cells == index).sum((1, 3)) for index in range(len(CLASS_NAMES))], -1)
np.savez_compressed(output_path, percent=percent.astype(np.uint8), class_names=CLASS_NAMES)

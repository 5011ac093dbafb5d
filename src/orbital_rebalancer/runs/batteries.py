"""The batteries' true levels, from the debits in a run's history."""

from dataclasses import fields

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.energy import EnergyModel
from orbital_rebalancer.records.history import Debited, LoadDebited
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.runs.fault_history import read_loads


def compute_min_levels(directory: RunDirectory, world: WorldRecord, end_s: float) -> FloatArray:
    """Return each satellite's lowest level up to end_s, with the loads of every fork and bundle."""
    names = {field.name for field in fields(EnergyModel)}.intersection(world.__struct_fields__)
    energy = EnergyModel(
        **{name: getattr(world, name) for name in names},
        period_s=np.full(len(world.idle_w), np.inf),
        end_s=float(world.sunlight["end_s"].max(initial=end_s)),
    )
    loads = read_loads(directory, Debited, LoadDebited)
    return energy.integrate(world.initial_wh, 0.0, end_s, loads).min_levels_wh

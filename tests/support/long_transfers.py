"""Scenarios in which a tile takes many rounds, or moves while no station can reach it."""

TILE_S = 15.0
OUTAGE_S = (12.0, 62.0)
"""With has_outage, sat1 to sat3 have no path to the ground in this interval."""


def build_chain_settings(directory, has_outage):
    """Return the settings of the chain gs0, sat0, sat1, sat2, sat3, with rounds of about 2 s."""
    rate_bps = 8 * 2.7e9 / TILE_S
    intervals = [(0, OUTAGE_S[0]), (OUTAGE_S[1], 9000)] if has_outage else [(0, 9000)]
    rows = [f"sat0,sat1,{start_s},{end_s},{rate_bps}" for start_s, end_s in intervals]
    rows += [f"{ends},0,9000,{rate_bps}" for ends in ("gs0,sat0", "sat1,sat2", "sat2,sat3")]
    contacts, sunlight = directory / "contacts.csv", directory / "sunlight.csv"
    contacts.write_text("\n".join(["source,target,start_s,end_s,rate_bps", *rows]))
    rows = [f"sat{index},0,9000" for index in range(4)]
    sunlight.write_text("\n".join(["satellite,start_s,end_s", *rows]))
    return {
        "constellation.contacts": str(contacts),
        "constellation.sunlight": str(sunlight),
        "constellation.period_s": 5730,
        "data.tile_size": 4,
        "data.tiles_per_satellite": 40,
        "data.tile_bytes": 2.7e9,
        "data.skew": "iid",
        "energy.allowance_wh_per_orbit": 400,
        "training.model": "mlp",
        "training.model_bytes": 20e6,
        "training.algorithm": "fedavgm",
        "training.samples_per_round": 16,
        "training.tiles_per_s": 12,
        "training.min_participation": 0.25,
        "training.max_contact_wait_s": 3,
        "training.target_accuracy": 0.999,
        "planner.policy": "orbital_rebalancer.simulation.jobs:DeliveryPolicy",
    }

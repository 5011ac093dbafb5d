"""Contact tables and faults under which a healthy fleet once stalled."""

from support.table_jobs import build_crosslink, build_mesh, build_pass

from orbital_rebalancer.simulation.progress import ProgressOracle
from orbital_rebalancer.simulation.table_simulator import TableCase, build_table_cluster

FOR_EVER_S = 90_000
ORBIT = {
    "data.tiles_per_satellite": 200,
    "training.aggregator": "orbit",
    "training.horizon_s": 900,
    "training.samples_per_round": 32,
    "training.target_accuracy": 0.7,
    "training.tiles_per_s": 2,
}
"""A round takes 16 s, and a cycle 32 s."""
SHORT_CYCLES = ORBIT | {
    "data.tiles_per_satellite": 400,
    "training.model_bytes": 1e7,
    "training.samples_per_round": 16,
    "training.target_accuracy": 0.5,
}
"""A round takes 8 s, and a cycle 10 s."""
FEDBUFF = {
    "training.algorithm": "fedbuff",
    "training.buffer_size": 1,
    "training.same_pass_return": True,
    "training.samples_per_round": 32,
    "training.tiles_per_s": 8,
}


def build_oracle(case):
    """Return the oracle of the finished job."""
    cluster = build_table_cluster(case)
    while cluster.run_step():
        pass
    payloads = (entry.payload for entry in cluster.log.read_entries())
    return ProgressOracle(cluster.job, payloads, cluster.events)


REFUSED_PROBE = TableCase(
    [*build_mesh(range(5)), build_pass(0, 0), *build_mesh(range(5, 9)), build_pass(1, 5)],
    [(30, "crash", "sat0", FOR_EVER_S, "")],
    ORBIT,
)
"""The crashed leader is the only link between the larger group and the stations."""
FORMER_LEADER = TableCase(
    [
        *build_mesh(range(4), 0, 660),
        build_pass(0, 1, 600, 660),
        build_pass(0, 0, 6000),
        build_crosslink(0, 4, 630, 660),
        *build_mesh(range(4, 8)),
        build_pass(1, 5, 650),
    ],
    [(700, "crash", "leader", FOR_EVER_S, "")],
    ORBIT | {"training.horizon_s": 1300},
)
"""The leader crashes after a handover from a satellite whose next pass is at 6,000 s."""
DISTANT_GROUP = TableCase(
    [
        *build_mesh(range(4)),
        build_pass(0, 0),
        build_pass(1, 1),
        *build_mesh(range(4, 9)),
        build_pass(0, 4, 6000),
    ],
    [(30, "crash", "leader", 300, "")],
    ORBIT | {"training.target_accuracy": 0.8},
)
"""The rescuer has a station, and a larger group has none before 6,000 s."""
ISOLATED_RELAY = TableCase(
    [*build_mesh(range(6)), build_pass(0, 1), build_pass(1, 4)],
    [(0, "partition", "gs0;sat1", FOR_EVER_S, "")],
    ORBIT | {"data.skew": "shards", "data.classes_per_satellite": 4},
)
"""sat1 keeps its station, and loses its crosslinks."""
SLOWER_DOWNLINK = TableCase(
    [build_pass(0, 0), build_pass(1, 1, rates_bps=(2.5e7,))],
    [],
    FEDBUFF | {"training.horizon_s": 1100},
)
DEAD_STATION = TableCase(
    [build_pass(station, index, 10 * station) for index in range(2) for station in range(2)],
    [(50, "crash", "gs0", FOR_EVER_S, "")],
    FEDBUFF | {"training.horizon_s": 400},
)

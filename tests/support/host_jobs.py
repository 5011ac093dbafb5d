"""Short jobs on several hosts, and the control of their launchers."""

from support.commands import wait_until
from support.etcd import SECRET
from support.launchers import HOST_COUNT

ENVIRONMENT = {"ORBITAL_REBALANCER_SECRET": SECRET}
SETTINGS = {"cluster.failure_timeout_s": 30}  # a stall of the test machine is not a fault
SHORT_JOB = SETTINGS | {"training.horizon_s": 150}
STANDBY_JOB = {
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
    "cluster.standby_count": 2,
    "data.tiles_per_satellite": 100,
    "training.target_accuracy": 0.99,
    "training.horizon_s": 300,
}
DRAINING_SETTINGS = STANDBY_JOB | {
    "constellation.period_s": 100,
    "planner.policy": "none",
    "training.aggregator": "orbit",
    "training.horizon_s": 130,
    "energy.idle_w": 36,
    "energy.initial_wh": 60,
    "energy.reserve_wh": 20,
    "energy.compute_w": 3000,
}
ORBIT_JOB = SETTINGS | {"training.aggregator": "orbit"}


def start_hosts(start_host, settings, **options):
    return [start_host(index, settings, **options) for index in range(HOST_COUNT)]


def wait_for_exits(launchers, *exit_statuses):
    return [
        launcher.wait(status) for launcher, status in zip(launchers, exit_statuses, strict=True)
    ]


def wait_for_stage(launcher, text):
    wait_until(lambda: text in launcher.read_stderr() or launcher.process.poll() is not None)

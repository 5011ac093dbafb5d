"""A link carries many times its queue's limit in one epoch, and the engines still agree."""

import pytest
from support.commands import TIMEOUT_S, wait_until
from support.engines import select_results
from support.etcd import SECRET
from support.launchers import HOST_COUNT, build_options, get_outcome, read_epochs, write_faults
from support.processes import suspend_processes

from orbital_rebalancer.base.engines import ENGINES
from orbital_rebalancer.datasets.synthetic import CLASS_NAMES

SMALL_QUEUES = """
from orbital_rebalancer.execution import in_process_loop
from orbital_rebalancer.protocol.ground import record_table
from orbital_rebalancer.transport import connection, links

connection.MAX_QUEUE_BYTES, links.WINDOW_BYTES = 2**21, 2**18
in_process_loop.MAX_QUEUED_TILE_BYTES = record_table.MAX_GROUND_MEMORY_BYTES = 2**20
"""
TRACED_RELAYS = """
import pathlib, time, tracemalloc
from orbital_rebalancer.protocol.satellite.tile_relay import TileRelay

start_streams, receive_chunk = TileRelay.start_streams, TileRelay.receive_chunk
sent_path = pathlib.Path(__file__).with_name("sent")

def start_traced_streams(self):
    if self.inbound and not tracemalloc.is_tracing():
        tracemalloc.start()
    yield from start_streams(self)
    if self.scope.satellite == 0 and self.inbound:
        sent_path.touch()

def receive_traced_chunk(self, chunk):
    while BLOCKS_TARGET and self.scope.satellite == 2 and not sent_path.exists():
        time.sleep(0.01)
    with sent_path.with_name(f"memory-{self.scope.satellite}").open("a") as file:
        print(tracemalloc.get_traced_memory()[0], file=file)
    return receive_chunk(self, chunk)

TileRelay.start_streams, TileRelay.receive_chunk = start_traced_streams, receive_traced_chunk
"""
"""Records each node's memory. With BLOCKS_TARGET, c reads nothing until a has sent all tiles."""
BLOCKING_RELAY = """
import pathlib, time
from orbital_rebalancer.protocol.satellite.tile_relay import TileRelay

receive_chunk = TileRelay.receive_chunk

def block_relay(self, chunk):
    if self.scope.satellite == 1:
        pathlib.Path(__file__).with_name(f"blocked-{chunk.tag.epoch}").touch()
        time.sleep(600)
    return receive_chunk(self, chunk)

TileRelay.receive_chunk = block_relay
"""
TILE_COUNT = 10_000
"""Of 3 KiB each, which also exceeds the kernel's socket buffers."""
SCENARIO = """
constellation = {contacts = "contacts.csv", period_s = 5700}
ground.nodes = ["gs"]
energy = {eclipse_factor = 1, allowance_wh_per_orbit = 5000}
cluster.failure_timeout_s = 30
planner = {policy = "table:moves.csv", pilot = false}

[data]
tile_size = 32
tile_bytes = 3072
label_counts = "counts.csv"

[training]
aggregator = "ground"
algorithm = "fedavgm"
samples_per_round = 16
tiles_per_s = 2
model_bytes = 1e6
objective = "accuracy"
horizon_s = 40
"""
TABLES = {
    "contacts.csv": [
        "source,target,start_s,end_s,rate_bps,reverse_rate_bps",
        *(f"{link},0,9000,1e9,1e9" for link in ("a,b", "b,c", "a,gs", "b,gs", "c,gs")),
    ],
    "counts.csv": [
        "satellite," + ",".join(CLASS_NAMES),
        "a" + f",{TILE_COUNT // 5 + 10}" * 5 + ",10" * 5,
        "b" + ",10" * 10,
        "c" + ",10" * 5 + f",{TILE_COUNT // 5 + 10}" * 5,
    ],
    "moves.csv": [
        "source,target,class,tile_count",
        *(f"a,c,{name},{TILE_COUNT // 5}" for name in CLASS_NAMES[:5]),
        *(f"c,a,{name},{TILE_COUNT // 5}" for name in CLASS_NAMES[5:]),
    ],
}
"""a and c exchange their tiles through b."""
DOWNLINK = {"planner.policy": "downlink", "ground.tiles_per_s": 500}
CASES = {
    "exchange": ({}, [], "moved_tile_count"),
    "restoration": ({"planner.policy": "none"}, ["0,wipe_disk,a,0"], "restored_tile_count"),
    "downlink": (DOWNLINK, [], "ground_tile_count"),
}
"""By name, the settings, the rows of the fault schedule, and the key that counts the tiles."""


@pytest.fixture
def start_job(start_launcher, tmp_path):
    for name, lines in TABLES.items():
        (tmp_path / name).write_text("\n".join(lines))
    (path := tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "sitecustomize.py").write_text(SMALL_QUEUES)
    environment = {"PYTHONPATH": str(tmp_path), "ORBITAL_REBALANCER_SECRET": SECRET}

    def start_job(command, name, *options):
        arguments = command, path, "--output", tmp_path / name, *options
        return start_launcher(tmp_path / name, *arguments, environment=environment)

    return start_job


@pytest.mark.parametrize("case", CASES)
def test_all_tiles_arrive_on_both_engines(start_job, tmp_path, case):
    settings, fault_rows, key = CASES[case]
    if fault_rows:
        settings = settings | write_faults(tmp_path / "faults.csv", fault_rows)
    first, second = (
        select_results(start_job("run", name, "--engine", name, *build_options(settings)).wait())
        for name in ENGINES
    )
    assert first[key] >= TILE_COUNT
    assert first == second


@pytest.mark.parametrize(
    ("engine", "settings", "node"),
    [
        ("processes", {}, 1),
        ("in-process", {}, 1),
        ("processes", DOWNLINK | {"data.tile_bytes": 2e5, "ground.tiles_per_s": 100}, 3),
    ],
    ids=["waiting-relay", "in-process", "ground"],
)
def test_node_holds_few_of_its_tiles_in_memory(start_job, tmp_path, engine, settings, node):
    blocks_target = engine == "processes" and not settings
    source = f"{SMALL_QUEUES}BLOCKS_TARGET = {blocks_target}{TRACED_RELAYS}"
    (tmp_path / "sitecustomize.py").write_text(source)
    summary = start_job("run", "run", "--engine", engine, *build_options(settings)).wait()
    assert summary["moved_tile_count"] >= TILE_COUNT
    byte_counts = map(int, (tmp_path / f"memory-{node}").read_text().split())
    assert max(byte_counts) < 3072 * TILE_COUNT / 3


@pytest.mark.parametrize("kind", ["pause", "crash"])
def test_sender_does_not_wait_for_a_failed_satellite_of_another_host(
    start_job, etcd_settings, host_addresses, tmp_path, kind
):
    """The relay stops after its last report, so the next epoch's tiles are still sent to it."""
    options = build_options({"data.tile_bytes": 2e5, "training.horizon_s": 80})  # for two epochs
    start_job("run", "reference", "--engine", "in-process", *options).wait()
    schedules = (epoch.plans[0].schedule for epoch in read_epochs(tmp_path / "reference"))
    start_s = max(schedule.start_s for schedule in schedules if len(schedule.transfers))
    options += build_options(
        write_faults(tmp_path / "faults.csv", [f"{start_s - 1e-6},{kind},b,2"])
    )
    expected = start_job("run", "one-host", "--engine", "in-process", *options).wait()
    options += "--hosts", host_addresses, "--run-name", tmp_path.name, *build_options(etcd_settings)
    launchers = [
        start_job("launch", f"host-{i}", "--index", i, *options) for i in range(HOST_COUNT)
    ]
    summary, *_ = (launcher.wait() for launcher in launchers)
    assert (summary["moved_tile_count"], summary["unscheduled_fault_count"]) == (2 * TILE_COUNT, 0)
    assert get_outcome(summary) == get_outcome(expected)


def test_majority_commits_while_the_host_of_a_relay_is_frozen(
    start_job, etcd_settings, host_addresses, tmp_path
):
    (tmp_path / "sitecustomize.py").write_text(SMALL_QUEUES + BLOCKING_RELAY)
    options = build_options(etcd_settings | {"cluster.failure_timeout_s": 10})
    options += "--hosts", host_addresses, "--run-name", tmp_path.name
    launchers = [
        start_job("launch", f"host-{i}", "--index", i, *options) for i in range(HOST_COUNT)
    ]
    wait_until(lambda: launchers[0].read_progress() and any(tmp_path.glob("blocked-*")))
    with suspend_processes(launchers[1].list_processes()):
        epoch = max(int(path.name.partition("-")[2]) for path in tmp_path.glob("blocked-*"))
        launchers[0].process.communicate(timeout=TIMEOUT_S)
    assert launchers[0].process.returncode == 4, launchers[0].read_stderr()
    assert len(read_epochs(launchers[0].directory)) > epoch

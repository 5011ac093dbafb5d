"""The scenario's keys, with their defaults, ranges and descriptions.

docs/reference/scenario.md and the output of `init` are generated from these definitions.
"""

from datetime import datetime
from typing import Annotated, Any, Literal, TypeAlias

from msgspec import Meta, Struct, field

from orbital_rebalancer.scenario.imports import is_source_function

SPLIT_TILE_SIZE = 16
"""The pixels at this tile size decide an image's split."""
MAX_SATELLITE_COUNT = 100_000
DEFAULT_BUFFER_SIZE = 10
ONE_GRADIENT_ALGORITHMS = ("kfac", "shampoo", "soap")
"""The built-in algorithms that take no local steps."""
AUTO_CONTRIBUTOR_SHARE = 0.25
"""With min_participation = "auto", a round commits with this share of the chosen participants."""

Positive: TypeAlias = Annotated[float, Meta(gt=0, le=1e18)]
NonNegative: TypeAlias = Annotated[float, Meta(ge=0, le=1e18)]
Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
PositiveShare: TypeAlias = Annotated[float, Meta(gt=0, le=1)]
Count: TypeAlias = Annotated[int, Meta(ge=1, le=10**8)]
Seed: TypeAlias = Annotated[int, Meta(ge=0, lt=2**32)]
Latitude: TypeAlias = Annotated[float, Meta(ge=-90, le=90)]
Longitude: TypeAlias = Annotated[float, Meta(ge=-180, le=360)]
FaultKind: TypeAlias = Literal[
    "crash", "pause", "partition", "link_drop",
    "wipe_disk", "stale_disk", "corrupt_disk", "full_disk",
    "wipe_live_disk", "stale_live_disk",
]  # fmt: skip


def describe_key(description: str) -> Meta:
    return Meta(description=description)


def describe_recipe_key(description: str) -> Meta:
    return describe_key(f"{description} If unset: the algorithm's own.")


def describe_file(description: str) -> Meta:
    """Mark a key that holds a path. The loader makes it absolute."""
    return Meta(description=description, extra={"is_path": True})


class Section(Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table."""


class ConstellationSettings(Section, frozen=True):
    """Orbits, or the tables that replace them."""

    planes: Annotated[Count, describe_key("Orbital planes of the Walker delta pattern.")] = 24
    satellites_per_plane: Annotated[
        Count, describe_key("Satellites are named sat0, sat1, ... plane by plane.")
    ] = 25
    altitude_km: Annotated[
        float, Meta(ge=100, le=100_000), describe_key("Altitude of the circular orbits.")
    ] = 550.0
    inclination_deg: Annotated[
        float, Meta(ge=0, le=180), describe_key("Inclination of every plane.")
    ] = 53.0
    phasing: Annotated[int, Meta(ge=0, le=10**8), describe_key("Walker phasing factor.")] = 1
    phase_deg: Annotated[
        float,
        Meta(ge=0, le=360),
        describe_key("Angle of sat0 from its ascending node at time 0. A grid's seeds vary it."),
    ] = 0.0
    elements: Annotated[str | None, describe_file("TLE or OMM file. Replaces the Walker keys.")] = (
        None
    )
    start_time: Annotated[
        datetime | None,
        describe_key(
            "UTC time at mission time 0. If unset: 2027-03-20T00:00:00Z, or the newest epoch "
            "of `elements`."
        ),
    ] = None
    contacts: Annotated[
        str | None, describe_file("Contact plan (CSV, ION or HDTN). Replaces the computed one.")
    ] = None
    sunlight: Annotated[
        str | None, describe_file("Table of sunlit intervals. Replaces the computed eclipses.")
    ] = None
    period_s: Annotated[
        Positive | None,
        describe_key("Orbital period. Required with tables; otherwise each satellite's own."),
    ] = None
    overrides: Annotated[
        str | None, describe_file("Table of per-satellite energy, speed and storage values.")
    ] = None


class LinkSettings(Section, frozen=True):
    """Inter-satellite links. They open between free terminals in range, nearest first."""

    max_range_km: Annotated[Positive, describe_key("Longest link.")] = 1800.0
    terminal_count: Annotated[
        int, Meta(ge=0, le=64), describe_key("Simultaneous inter-satellite links per satellite.")
    ] = 4
    setup_s: Annotated[NonNegative, describe_key("Pointing time before data flows.")] = 30.0
    max_contact_s: Annotated[
        Positive | None,
        describe_key("Data time after which a link closes and needs `setup_s` again."),
    ] = None
    min_rate_bps: Annotated[Positive, describe_key("Rate at `max_range_km`.")] = 1.0e9
    max_rate_bps: Annotated[Positive, describe_key("Rate at zero range; linear between.")] = 2.5e9
    pattern: Annotated[
        Literal["nearest", "rings"],
        describe_key("With `rings`, a satellite links to both neighbours in its orbital plane."),
    ] = "nearest"
    cross_plane_share: Annotated[
        Share, describe_key("Share of a third terminal's contacts with other planes, for `rings`.")
    ] = 0.02


class GroundSettings(Section, frozen=True):
    """Ground stations. They are interconnected, and own tiles only if `tiles_per_s` is set."""

    rate_bps: Annotated[Positive, describe_key("Rate of one ground link.")] = 1.0e9
    uplink_rate_bps: Annotated[
        Positive | None, describe_key("Rate from the ground to a satellite. If unset: `rate_bps`.")
    ] = None
    round_overhead_s: Annotated[
        NonNegative, describe_key("Backhaul, evaluation and the durable commit, in every round.")
    ] = 0.3
    flops: Annotated[
        Positive, describe_key("Operations per second at which the server optimizer runs.")
    ] = 1e13
    terminal_count: Annotated[
        int, Meta(ge=1, le=1024), describe_key("Simultaneous links per station.")
    ] = 2
    min_elevation_deg: Annotated[
        float, Meta(ge=0, lt=90), describe_key("Lowest elevation at which a link is open.")
    ] = 10.0
    stations: Annotated[
        tuple[tuple[Latitude, Longitude], ...],
        Meta(max_length=1000),
        describe_key("[latitude_deg, longitude_deg] of stations gs0, gs1, ..."),
    ] = (
        (46.0, -119.0), (53.3, -6.3), (26.0, 50.5), (37.5, 127.0),
        (-33.9, 18.5), (-33.9, 151.2), (-53.0, -70.8), (21.5, -158.0),
    )  # fmt: skip
    nodes: Annotated[
        tuple[str, ...],
        describe_key("Ids in `constellation.contacts` that are stations, besides those named gs*."),
    ] = ()
    archive: Annotated[
        bool, describe_key("Whether the ground has a copy of every tile, and uplinks lost ones.")
    ] = True
    tiles_per_s: Annotated[
        Positive | None,
        describe_key("If set, the ground may own tiles, and trains on them at this nominal rate."),
    ] = None


class EnergySettings(Section, frozen=True):
    """The battery and loads of each satellite."""

    battery_wh: Annotated[Positive, describe_key("Battery capacity.")] = 120.0
    reserve_wh: Annotated[NonNegative, describe_key("The level never falls below this.")] = 48.0
    initial_wh: Annotated[NonNegative, describe_key("Level at mission time 0.")] = 66.0
    allowance_wh_per_orbit: Annotated[
        NonNegative, describe_key("Income over a fully sunlit orbit.")
    ] = 96.0
    eclipse_factor: Annotated[Share, describe_key("Income in eclipse over that in sunlight.")] = (
        0.25
    )
    idle_w: Annotated[NonNegative, describe_key("Constant load.")] = 10.0
    compute_w: Annotated[NonNegative, describe_key("Additional load while training.")] = 25.0
    transmit_w: Annotated[NonNegative, describe_key("Load per link while sending.")] = 60.0
    receive_w: Annotated[NonNegative, describe_key("Load per link while receiving.")] = 60.0


class DataSettings(Section, frozen=True):
    """The images and their distribution over the satellites."""

    source: Annotated[
        str, describe_file('"synthetic", a directory, a zip, an NPZ, or "package.module:name".')
    ] = "synthetic"
    manifest: Annotated[
        str | None, describe_file("A table of the images in `source`. A training row is one tile.")
    ] = None
    tiles_per_satellite: Annotated[Count, describe_key("Tiles on each satellite.")] = 20000
    capture_duration_s: Annotated[
        Annotated[float, Meta(gt=0, le=1e8)] | None,
        describe_key("Capture the tiles evenly over this time. If unset: hold them at the start."),
    ] = None
    tile_bytes: Annotated[
        Positive, describe_key("Nominal tile size, charged to links and storage.")
    ] = 27e6
    storage_bytes: Annotated[Positive, describe_key("Nominal storage per satellite.")] = 1e12
    skew: Annotated[
        Literal["ocean", "dirichlet", "shards", "plane_shards", "ground_track", "hot_spot", "iid"],
        describe_key("How labels are distributed over the satellites."),
    ] = "ocean"
    water_class: Annotated[str, describe_key("Dominates skews `ocean`, `hot_spot`.")] = "SeaLake"
    alpha: Annotated[Positive, describe_key("Concentration of skew `dirichlet`.")] = 0.1
    classes_per_satellite: Annotated[
        Count, describe_key("Classes on each satellite with skews `shards`, `plane_shards`.")
    ] = 2
    label_counts: Annotated[
        str | None,
        describe_file("Tiles per satellite and class. Replaces `skew` and `tiles_per_satellite`."),
    ] = None
    tile_size: Annotated[
        int, Meta(ge=4, le=512, multiple_of=4), describe_key("Pixels a side of a stored tile.")
    ] = 16
    bands: Annotated[
        Annotated[tuple[Annotated[int, Meta(ge=0)], ...], Meta(min_length=1)] | None,
        describe_key("Zero-based indices of the image bands to use. If unset: all."),
    ] = None
    class_depth: Annotated[
        Annotated[int, Meta(ge=1)] | None,
        describe_key("Level of the class directories in `source`, from 1. If unset: inferred."),
    ] = None
    split_seed: Annotated[Seed, describe_key("Seed of the train, validation and test split.")] = 0
    split_by_tile: Annotated[
        bool, describe_key("Draw another split for each `tile_size` and `bands`, as 0.3.0 did.")
    ] = False
    landcover: Annotated[
        str | None, describe_file("Land-cover grid (NPZ) for skew `ground_track`.")
    ] = None
    landcover_classes: Annotated[
        dict[str, Any] | None,
        describe_key("Land-cover class to data set classes. Overrides the mapping for EuroSAT."),
    ] = None
    track_duration_s: Annotated[
        float,
        Meta(gt=0, le=86400),
        describe_key("Ground track before mission time 0 that skew `ground_track` samples."),
    ] = 5730.0
    has_orientation: Annotated[
        bool, describe_key("Never flip or rotate the images, since that could change their class.")
    ] = False
    plane_images: Annotated[
        bool | Literal["clustered"],
        describe_key("Give each orbital plane its own source images, or its own similar ones."),
    ] = False

    @property
    def has_manifest(self) -> bool:
        """Whether each training image is one tile. A function's items are its manifest."""
        return bool(self.manifest) or is_source_function(self.source)

    @property
    def has_custom_tiles(self) -> bool:
        """Whether tile_size or bands are such that split_by_tile can change the split."""
        is_resized = self.source != "synthetic" and self.tile_size != SPLIT_TILE_SIZE
        return is_resized or self.bands is not None


class TrainingSettings(Section, frozen=True):
    """The model, the optimizer and the target."""

    model: Annotated[
        str,
        describe_key(
            '"patch_cnn", "mlp", "conv_net", "conv_net_bn" or a PyTorch "package.module:factory".'
        ),
    ] = "patch_cnn"
    model_bytes: Annotated[Positive, describe_key("Nominal model size, charged to links.")] = 100e6
    initial_model: Annotated[
        str | None, describe_file("A safetensors file or a run directory to start from.")
    ] = None
    preinstalled: Annotated[
        bool, describe_key("Every satellite has the initial weights, so they are never sent.")
    ] = False
    algorithm: Annotated[
        str, describe_key('"auto", the name of an algorithm, or "package.module:name".')
    ] = "auto"
    grow_kernels: Annotated[
        bool | Literal["auto"],
        describe_key(
            "Train a new model's convolutions with tied taps first, which is cheaper, and free "
            'them as progress slows. "auto" does so if the planner chooses the algorithm.'
        ),
    ] = "auto"
    solve_head: Annotated[
        bool,
        describe_key(
            "The first round solves a new classifier from the features of a pretrained, "
            "preinstalled model. This applies only if the planner chooses the algorithm."
        ),
    ] = True
    tie_updates: Annotated[
        bool,
        describe_key(
            "The kernels of a pretrained, preinstalled model first change only by a fixed filter "
            "times a matrix. This applies only if the planner chooses the algorithm."
        ),
    ] = True
    aggregator: Annotated[
        Literal["auto", "ground", "orbit"],
        describe_key('Where the leader runs. With "auto" the planner chooses.'),
    ] = "auto"
    update_bits: Annotated[
        Annotated[int, Meta(ge=2, le=64)] | Literal["auto"],
        describe_key("Bits per value of an update: 2 to 32, or 64 for no quantization."),
    ] = "auto"
    broadcast_bits: Annotated[
        Annotated[float, Meta(ge=2, le=32)] | Literal["auto"],
        describe_key("Bits per weight of the broadcast model: 2 to 16, or 32 for float32."),
    ] = "auto"
    tiles_per_s: Annotated[Positive, describe_key("Nominal training rate of a satellite.")] = 50.0
    flops: Annotated[
        Positive | None,
        describe_key(
            "A satellite's operations per second on parameters, as in the codecs and the server's "
            "step. If unset: the fleet's median `tiles_per_s` x 5e11 x `model_bytes` / 1e8 x "
            "`data.tile_bytes` / 27e6, but at most 1e12."
        ),
    ] = None
    samples_per_round: Annotated[
        Count | Literal["auto"],
        describe_key(
            'Samples per satellite and round. With "auto" the planner chooses. A satellite draws '
            "fewer only if its tiles, energy or contacts run short, or under a fault. A round "
            "waits for a slow processor if `min_participation` needs it and the horizon allows."
        ),
    ] = "auto"
    max_samples_per_round: Annotated[Count, describe_key('Upper bound for "auto".')] = 4096
    sampler: Annotated[
        Literal["auto", "pooled", "quota", "uniform"],
        describe_key(
            "`pooled` balances the classes over the whole round, and `quota` on each satellite. "
            "`uniform` ignores the classes. `auto` is `quota` for a named algorithm with local "
            "steps, and otherwise `pooled`."
        ),
    ] = "auto"
    replay_share: Annotated[
        Annotated[float, Meta(ge=0, le=0.9)] | None,
        describe_recipe_key("Share of the samples that repeat a tile with a high error."),
    ] = None
    whitening: Annotated[
        bool | None,
        describe_recipe_key("Rescale a new model's weights, and whiten its first layer."),
    ] = None
    average_decay: Annotated[
        Annotated[float, Meta(ge=0, lt=1)] | None,
        describe_recipe_key("Decay of the moving average that is published. 0 turns it off."),
    ] = None
    weight_decay: Annotated[
        Annotated[float, Meta(ge=0, lt=1)] | None,
        describe_recipe_key("Weights shrink by this times the server's step size in a round."),
    ] = None
    logit_adjustment: Annotated[
        bool | None,
        describe_recipe_key("Add the log of the sampled class mix to the logits in training."),
    ] = None
    batch_size: Annotated[Count | None, describe_recipe_key("Tiles per local step.")] = None
    learning_rate: Annotated[Positive | None, describe_recipe_key("Local step size.")] = None
    gradient_clip: Annotated[
        Positive | None, describe_recipe_key("Largest gradient norm of a local step.")
    ] = None
    proximal_weight: Annotated[
        NonNegative | None, describe_recipe_key("Weight of the proximal term of `fedprox`.")
    ] = None
    server_learning_rate: Annotated[
        Positive | None, describe_recipe_key("Step size of the server optimizer.")
    ] = None
    server_momentum: Annotated[
        Annotated[float, Meta(ge=0, lt=1)] | None,
        describe_recipe_key('Momentum of the server optimizer. It turns "auto" into `fedavgm`.'),
    ] = None
    buffer_size: Annotated[
        Annotated[int, Meta(ge=1, le=MAX_SATELLITE_COUNT)] | None,
        describe_key(
            "Updates in each server step of `fedbuff`. 1 is asynchronous federated learning. If "
            "unset: a quarter of the satellites, but at most 10."
        ),
    ] = None
    staleness_exponent: Annotated[
        Annotated[float, Meta(ge=0, le=10)],
        describe_key("`fedbuff` divides an update that is t steps old by (1 + t) to this power."),
    ] = 0.5
    same_pass_return: Annotated[
        bool,
        describe_key(
            "With `fedbuff`, a satellite that finishes training before its pass ends returns the "
            "update at once, instead of on its next pass."
        ),
    ] = False
    min_participation: Annotated[
        PositiveShare | Literal["auto"],
        describe_key(
            'Share of the eligible satellites that a round needs. With "auto" the planner '
            "chooses the participants."
        ),
    ] = "auto"
    max_contact_wait_s: Annotated[
        Positive | None,
        describe_key(
            "Longest model delivery, each way, for a satellite to be eligible. If unset: 300. A "
            'ground leader with `min_participation = "auto"` extends that to the time of '
            "`model_bytes` on one uplink."
        ),
    ] = None
    objective: Annotated[
        Literal["time", "accuracy"],
        describe_key(
            "`time` reaches `target_accuracy` soonest. `accuracy` trains until `horizon_s`, for "
            "the best model on the ground by then."
        ),
    ] = "time"
    target_accuracy: Annotated[
        PositiveShare,
        describe_key("Class-balanced validation accuracy that three consecutive versions reach."),
    ] = 0.80
    target_class_recall: Annotated[
        Share | None, describe_key("Additional minimum for the recall of every class.")
    ] = None
    horizon_s: Annotated[
        float, Meta(gt=0, le=1e8), describe_key("Mission time at which the run stops regardless.")
    ] = 86400.0
    stop_on_plateau: Annotated[
        bool, describe_key("Stop below the target once the accuracy no longer improves.")
    ] = True
    energy_budget_wh: Annotated[
        Positive | None,
        describe_key(
            "The most that all satellites together may spend besides their idle load. The job "
            "stops there, as at the horizon."
        ),
    ] = None

    @property
    def is_asynchronous(self) -> bool:
        return self.algorithm == "fedbuff"

    def get_buffer_size(self, satellite_count: int) -> int:
        return self.buffer_size or min(DEFAULT_BUFFER_SIZE, max(satellite_count // 4, 1))

    def get_sampler(self, algorithm: str | None = None) -> str:
        """Resolve "auto". Local steps need every class on each satellite (journal/replay.md)."""
        if self.sampler != "auto":
            return self.sampler
        is_pooled = (algorithm or self.get_named_algorithm()) in (None, *ONE_GRADIENT_ALGORITHMS)
        return "pooled" if is_pooled else "quota"

    @property
    def has_fixed_duration(self) -> bool:
        """Whether the job has no target, and trains until horizon_s."""
        return self.objective == "accuracy"

    @property
    def planned_accuracy(self) -> float:
        """The accuracy that the planner works towards. A fixed duration has no upper limit."""
        return 1.0 if self.has_fixed_duration else self.target_accuracy

    @property
    def has_recall_target(self) -> bool:
        """Whether the job waits for target_class_recall."""
        return bool(self.target_class_recall) and not self.has_fixed_duration

    @property
    def describes_local_sgd(self) -> bool:
        """Whether a key is set that only local SGD reads, so that "auto" must choose that."""
        return bool(self.learning_rate or self.gradient_clip or self.logit_adjustment)

    def get_named_algorithm(self) -> str | None:
        """Return the algorithm that the scenario prescribes, or None if the planner chooses."""
        if self.algorithm != "auto":
            return self.algorithm
        return None if self.server_momentum is None else "fedavgm"

    @property
    def sample_limit(self) -> int:
        """The most samples that a satellite draws in a round."""
        count = self.samples_per_round
        return self.max_samples_per_round if count == "auto" else count

    @property
    def contact_wait_s(self) -> float:
        """max_contact_wait_s, or the shorter of its two defaults."""
        return self.max_contact_wait_s or 300.0

    @property
    def min_contributor_share(self) -> float:
        """The share of a schedule's eligible satellites whose updates a commit needs."""
        share = self.min_participation
        return AUTO_CONTRIBUTOR_SHARE if share == "auto" else share


class PlannerSettings(Section, frozen=True):
    """Which tiles move."""

    policy: Annotated[
        str,
        describe_key(
            "planned, none, full, full-first, fraction:F, floor:N, nearest-balanced, free, "
            "downlink, table:FILE or package.module:name."
        ),
    ] = "planned"
    planning_s: Annotated[
        NonNegative | Literal["auto", "measured"],
        describe_key(
            'Mission time charged per search or solve. "auto" follows the satellites and classes. '
            '"measured" is not reproducible.'
        ),
    ] = "auto"
    predictor: Annotated[str, describe_key('"builtin" or "package.module:name".')] = "builtin"
    pilot: Annotated[
        bool,
        describe_key("Calibrate the predictor by short trials if it was not fitted to such a job."),
    ] = True
    calibration: Annotated[
        str | None, describe_file("Predictor constants written by `calibrate`.")
    ] = None


class FaultSettings(Section, frozen=True):
    """Faults injected into the real processes, sockets and directories."""

    schedule: Annotated[str | None, describe_file("Table of faults in mission time.")] = None
    random_per_epoch: Annotated[
        float, Meta(ge=0, le=1e5), describe_key("Mean number of seeded random faults per epoch.")
    ] = 0.0
    random_per_hour: Annotated[
        float,
        Meta(ge=0, le=1e6),
        describe_key("Mean number of further random faults per mission hour that plans cover."),
    ] = 0.0
    random_kinds: Annotated[
        tuple[FaultKind, ...], Meta(min_length=1), describe_key("Kinds of random faults.")
    ] = (
        "crash", "pause", "partition", "link_drop",
        "wipe_disk", "stale_disk", "corrupt_disk", "full_disk",
    )  # fmt: skip
    random_max_duration_s: Annotated[Positive, describe_key("Longest random fault.")] = 120.0
    contact_failure_share: Annotated[
        Share, describe_key("Mean share of the crosslink contacts that are down, unannounced.")
    ] = 0.0
    ground_contact_failure_share: Annotated[
        Share, describe_key("Mean share of the ground passes that are down, unannounced.")
    ] = 0.0
    satellite_outage_share: Annotated[
        float, Meta(ge=0, lt=1), describe_key("Mean share of the satellites that are down.")
    ] = 0.0
    bit_flip_share: Annotated[
        Share, describe_key("Mean share of the updates in which one bit is inverted.")
    ] = 0.0
    burst_s: Annotated[
        float,
        Meta(ge=1, le=1e9),
        describe_key("Duration of one failure of a contact or a satellite. Failures may adjoin."),
    ] = 240.0

    @property
    def has_random_faults(self) -> bool:
        return bool(self.random_per_epoch or self.random_per_hour)

    @property
    def has_link_bursts(self) -> bool:
        return bool(self.contact_failure_share or self.ground_contact_failure_share)

    @property
    def has_bursts(self) -> bool:
        return self.has_link_bursts or self.satellite_outage_share > 0

    @property
    def has_seeded_faults(self) -> bool:
        return self.has_random_faults or self.has_bursts or self.bit_flip_share > 0

    @property
    def has_faults(self) -> bool:
        return bool(self.schedule) or self.has_seeded_faults


class ClusterSettings(Section, frozen=True):
    """Coordinators, the commit log and failure detection."""

    standby_count: Annotated[int, Meta(ge=0, le=16), describe_key("Standby coordinators.")] = 0
    etcd_endpoints: Annotated[
        tuple[str, ...], describe_key("host:port of the etcd members. If empty: SQLite.")
    ] = ()
    failure_timeout_s: Annotated[
        Positive, describe_key("Wall-clock time without a heartbeat before a node has failed.")
    ] = 1.5
    stall_timeout_s: Annotated[
        Positive, describe_key("Wall-clock time without progress before the run stops.")
    ] = 300.0
    restoration_timeout_s: Annotated[
        NonNegative, describe_key("Wall-clock time for restoring lost tiles after the target.")
    ] = 600.0


class Scenario(Section, frozen=True):
    """Everything that defines a run."""

    seed: Annotated[Seed, describe_key("Seed of the label skew, model, sampling and faults.")] = 0
    import_directories: Annotated[
        tuple[str, ...],
        describe_file(
            "Searched for your models, policies and predictors, besides the working directory. "
            "If unset: the scenario's directory."
        ),
    ] = ()
    input_files: Annotated[
        tuple[str, ...],
        describe_file(
            "Files and directories that your own code opens. A run stores them, and its hosts "
            "compare them."
        ),
    ] = ()
    constellation: ConstellationSettings = field(default_factory=ConstellationSettings)
    links: LinkSettings = field(default_factory=LinkSettings)
    ground: GroundSettings = field(default_factory=GroundSettings)
    energy: EnergySettings = field(default_factory=EnergySettings)
    data: DataSettings = field(default_factory=DataSettings)
    training: TrainingSettings = field(default_factory=TrainingSettings)
    planner: PlannerSettings = field(default_factory=PlannerSettings)
    faults: FaultSettings = field(default_factory=FaultSettings)
    cluster: ClusterSettings = field(default_factory=ClusterSettings)
    variants: dict[str, dict[str, Any]] = field(default_factory=dict)
    """Named sets of overrides, each by dotted key."""

    def get_sample_flops(self) -> float:
        """Return the nominal operations of training on one tile."""
        return 5e11 * (self.training.model_bytes / 1e8) * (self.data.tile_bytes / 27e6)

    def get_satellite_flops(self, tiles_per_s: float) -> float:
        """Return training.flops, or its default for a fleet whose median speed is tiles_per_s."""
        return self.training.flops or min(tiles_per_s * self.get_sample_flops(), 1e12)

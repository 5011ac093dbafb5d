"""Everything that a scenario refers to, loaded and checked before any process starts."""

from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from pathlib import Path
from typing import Self

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.garbage_collection import defer_full_collections
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.constellation.notices import format_column_notice, format_notice
from orbital_rebalancer.constellation.world import World, build_world, rebuild_world
from orbital_rebalancer.datasets.capture import build_imaging_plan
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.landcover import list_landcover_notices
from orbital_rebalancer.datasets.placement import place_tiles
from orbital_rebalancer.datasets.regions import measure_regions
from orbital_rebalancer.jobs.pilot import Pilot, PilotJob, load_pilot, needs_pilot
from orbital_rebalancer.jobs.snapshot.code_recorder import CodeRecorder
from orbital_rebalancer.jobs.snapshot.encoding import JobTables
from orbital_rebalancer.jobs.snapshot.originals import OriginalFiles, describe_originals
from orbital_rebalancer.jobs.snapshot.user_code import list_root_modules
from orbital_rebalancer.jobs.unused_keys import list_unused_key_notices
from orbital_rebalancer.planning.policies.registry import read_table_counts
from orbital_rebalancer.prediction.calibration import JobProfile, read_calibration
from orbital_rebalancer.prediction.scope import (
    explain_unreachable_target,
    has_fitted_images,
    list_prediction_notices,
)
from orbital_rebalancer.scenario.faults import Fault, list_unknown_fault_columns, read_faults
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import validate_files
from orbital_rebalancer.training.augmentation import (
    GROUND_JITTER_SCALE,
    MAX_JITTER_ERROR,
    estimate_jitter_error,
)
from orbital_rebalancer.training.models.initial_split import (
    adopt_initial_split,
    build_with_split_check,
    list_initial_split_notices,
    load_run_dataset,
    require_disjoint_splits,
)
from orbital_rebalancer.training.trainer import Trainer
from orbital_rebalancer.training.validation import build_validated_trainer

MAX_PLANNED_CLASS_COUNT = 300
MAX_PLANNED_CELL_COUNT = 600 * MAX_PLANNED_CLASS_COUNT
"""Planning time grows with satellites x classes, so smaller fleets may have more classes."""
CAPTURE_NOTICE = (
    "The tiles are captured during the job, so a forecast knows none of their labels. It assumes "
    "that all classes are equally common on every satellite."
)


@dataclass(frozen=True)
class Inputs:
    """A scenario with its constellation, images, label counts and scheduled faults."""

    scenario: Scenario
    world: World
    dataset: Dataset
    label_counts: IntArray
    """If the tiles are captured, each satellite's total, spread evenly over the classes."""
    faults: list[Fault]
    has_legacy_layout: bool = False
    """Whether the model's flat vector is that of a run that began before format version 4."""
    originals: OriginalFiles = field(default_factory=OriginalFiles)
    recorder: CodeRecorder = field(default_factory=CodeRecorder)

    @property
    def class_names(self) -> tuple[str, ...]:
        return tuple(self.dataset.spec.class_names)

    @property
    def satellite_names(self) -> tuple[str, ...]:
        return tuple(self.world.node_names[: self.world.satellite_count])

    @cached_property
    def trainer(self) -> Trainer:
        """Raises InputError if the model fails validate_training."""
        with self.record_modules():
            return self._build_trainer()

    def _build_trainer(self) -> Trainer:
        scenario, dataset = self.scenario, self.dataset
        build_trainer = partial(build_validated_trainer, scenario, dataset, self.has_legacy_layout)
        return build_with_split_check(scenario, dataset, build_trainer)

    def record_modules(self) -> AbstractContextManager[None]:
        """The snapshot will have each module of the user's that is executed inside the block."""
        return self.recorder.record_modules() if list_root_modules(self.scenario) else nullcontext()

    @cached_property
    def pilot(self) -> Pilot | None:
        """Trained on first use, unless the job needs none or it is cached."""
        with self.record_modules():
            job = PilotJob(self.scenario, self.world, self.dataset, self.label_counts, self.trainer)
            return load_pilot(job) if needs_pilot(job) else None

    @cached_property
    def tables(self) -> JobTables:
        scenario, calibration = self.scenario, None
        if path := scenario.planner.calibration:
            calibration = read_calibration(Path(path), scenario, len(self.class_names))
        names = self.satellite_names, self.class_names
        table_counts = read_table_counts(scenario, *names, self.label_counts)
        has_unknown_split = self.trainer.has_unknown_split
        return JobTables(
            self.label_counts, self.faults, table_counts, calibration, has_unknown_split
        )

    @cached_property
    def profile(self) -> JobProfile:
        calibration = self.pilot.calibration if self.pilot else self.tables.calibration
        table_counts, captures = self.tables.table_counts, self.dataset.captures
        is_even = bool(self.scenario.data.capture_duration_s)
        return JobProfile(
            self.trainer.model.layout,
            calibration,
            has_fitted_images(self.scenario, self.dataset),
            explain_unreachable_target(self.scenario, self.dataset, self.label_counts, calibration),
            None if table_counts is None else table_counts.tolist(),
            measure_regions(self.scenario.data, self.dataset, self.label_counts, self.world),
            imaging=build_imaging_plan(captures, is_even) if captures else None,
            tolerates_color_jitter=self._tolerates_color_jitter(),
        )

    def _tolerates_color_jitter(self) -> bool:
        if not self.scenario.ground.tiles_per_s:
            return True
        spec, tiles = self.dataset.spec, self.dataset.validation
        error = estimate_jitter_error(spec, tiles.tiles, tiles.labels, GROUND_JITTER_SCALE)
        return error <= MAX_JITTER_ERROR

    def with_limits(self, scenario: Scenario) -> Self:
        """Return these inputs for a scenario that has other stopping limits. No file is read."""
        inputs = replace(self, scenario=scenario, world=rebuild_world(scenario, self.world.tables))
        vars(inputs).update(trainer=self.trainer, tables=self.tables)
        return inputs

    @property
    def notices(self) -> tuple[str, ...]:
        """What the readers skipped, the classes without tiles, and the predictor's limits."""
        is_held, training = self.label_counts.any(axis=0), self.scenario.training
        target = f" against training.target_accuracy = {training.target_accuracy:g}"
        absent_class_notices = format_notice(
            f"No satellite holds these classes, so expect an accuracy of at most "
            f"{is_held.mean():.3g}{'' if training.has_fixed_duration else target}",
            [self.class_names[index] for index in np.flatnonzero(~is_held)],
        )
        schedule = self.scenario.faults.schedule
        unknown_columns = list_unknown_fault_columns(schedule) if schedule else []
        return (
            *self.world.notices,
            *format_column_notice(schedule, unknown_columns),
            *self.dataset.notices,
            *list_landcover_notices(self.scenario.data, self.dataset.manifest_columns),
            *self.trainer.notices,
            *list_initial_split_notices(self.scenario),
            *absent_class_notices,
            *[CAPTURE_NOTICE] * (self.dataset.captures is not None),
            *list_prediction_notices(
                self.scenario, self.dataset, self.label_counts, self.profile.calibration
            ),
            *list_unused_key_notices(self.scenario, self.world, self.dataset.manifest_columns),
            *([self.pilot.describe_cost()] if self.pilot and self.pilot.calibration else []),
        )


def require_plannable_size(satellite_count: int, class_count: int) -> None:
    """Raise InputError if planning would take many minutes."""
    max_class_count = max(MAX_PLANNED_CELL_COUNT // satellite_count, MAX_PLANNED_CLASS_COUNT)
    if class_count > max_class_count:
        raise InputError(
            f"data.source has {class_count:,} classes; with {satellite_count:,} satellites the "
            f"planner handles at most {max_class_count:,}. Merge classes or use fewer satellites."
        )


@enter_stage("Reading the orbits and tables")
@defer_full_collections()
def load_inputs(scenario: Scenario) -> Inputs:
    """Read every input file of scenario. Raise InputError for the first bad one."""
    validate_files(scenario)
    originals = describe_originals(scenario)
    scenario = adopt_initial_split(scenario)
    world = build_world(scenario)
    schedule_path = scenario.faults.schedule
    faults = (
        read_faults(schedule_path, world.node_names, world.satellite_count) if schedule_path else []
    )
    with enter_stage(f"Preparing the images of {scenario.data.source}"):
        dataset = load_run_dataset(scenario)
        require_disjoint_splits(scenario, dataset)
    require_plannable_size(world.satellite_count, dataset.spec.class_count)
    dataset, label_counts = place_tiles(scenario, dataset, world)
    return Inputs(scenario, world, dataset, label_counts, faults, originals=originals)

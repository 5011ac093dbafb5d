"""Loads the inputs of a started run from its snapshot."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from msgspec.structs import replace

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_legacy_reading, select_readers
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.constellation.world import World, rebuild_world
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.snapshot import encoding
from orbital_rebalancer.jobs.snapshot.code_server import serve_stored_code
from orbital_rebalancer.jobs.snapshot.manifest import Manifest, read_manifest, require_intact_files
from orbital_rebalancer.jobs.snapshot.originals import Relocation
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.jobs.snapshot_writer import describe_fixed_settings
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.imports import extend_import_path, is_import_path
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.trainer import Trainer
from orbital_rebalancer.training.validation import build_validated_trainer


@dataclass(frozen=True, kw_only=True)
class StoredInputs(Inputs):
    """Inputs that read nothing but the snapshot."""

    manifest: Manifest
    store: FileStore

    def _read_file(self, role: str) -> memoryview:
        return self.store.read_file(self.manifest.file_names[role])

    def _build_trainer(self) -> Trainer:
        scenario = self.scenario
        if name := self.manifest.file_names.get(encoding.INITIAL_MODEL):
            path = str(self.store.get_path(name))
            scenario = replace(scenario, training=replace(scenario.training, initial_model=path))
        trainer = build_validated_trainer(scenario, self.dataset, self.has_legacy_layout)
        trainer.import_initial_weights(encoding.decode_weights(self._read_file(encoding.WEIGHTS)))
        trainer.has_unknown_split = self.tables.has_unknown_split
        return trainer

    def record_modules(self) -> AbstractContextManager[None]:
        return nullcontext()

    @cached_property
    def tables(self) -> encoding.JobTables:
        return encoding.decode_tables(self._read_file(encoding.TABLES))

    @property
    def notices(self) -> tuple[str, ...]:
        return ()


def adopt_stored_split(scenario: Scenario, manifest: Manifest) -> Scenario:
    """An initial model or an older release may have set data.split_by_tile without the user."""
    if not manifest.settings["data.split_by_tile"]:
        return scenario
    return replace(scenario, data=replace(scenario.data, split_by_tile=True))


def list_changed_settings(stored: dict[str, Any], current: dict[str, Any]) -> Iterator[str]:
    for key, value in current.items():
        if stored.get(key, value) != value:
            yield f"{key} was {stored[key]!r} and is {value!r}"


def refuse_changes(directory: RunDirectory, changes: list[str]) -> None:
    if changes:
        raise InputError(
            f"{directory.root} cannot continue as another job: {'; '.join(changes)}. Undo that "
            "and use `resume`, or start a run in a new directory."
        )


def list_other_settings(scenario: Scenario, manifest: Manifest) -> list[str]:
    """Describe each fixed key in which scenario differs from the stored job."""
    current = describe_fixed_settings(adopt_stored_split(scenario, manifest))
    return list(list_changed_settings(manifest.settings, current))


def require_same_settings(scenario: Scenario, directory: RunDirectory, manifest: Manifest) -> None:
    refuse_changes(directory, list_other_settings(scenario, manifest))


def _build_world(scenario: Scenario, store: FileStore, manifest: Manifest) -> World:
    content = store.read_file(manifest.file_names[encoding.CONSTELLATION])
    return rebuild_world(scenario, encoding.decode_constellation(content, scenario))


def read_stored_world(scenario: Scenario, directory: RunDirectory) -> World:
    """Return a run's world, without importing its code. Raise InputError if it is not intact."""
    manifest = read_manifest(directory)
    require_intact_files(directory, manifest, [manifest.file_names[encoding.CONSTELLATION]])
    with select_readers(manifest.reader_version):
        return _build_world(scenario, FileStore(directory.inputs), manifest)


@contextmanager
def load_stored_inputs(
    scenario: Scenario, directory: RunDirectory, manifest: Manifest, relocation: Relocation
) -> Iterator[StoredInputs]:
    """Yield the inputs of an intact snapshot. Inside the block, imports give its modules."""
    scenario, store = adopt_stored_split(scenario, manifest), FileStore(directory.inputs)
    extend_import_path(scenario.import_directories if manifest.code.sources else ())
    with (
        select_readers(manifest.reader_version),
        serve_stored_code(manifest.code, store, relocation.relocate_code),
    ):
        with enter_stage("Reading the stored inputs"):
            tables = encoding.decode_tables(store.read_file(manifest.file_names[encoding.TABLES]))
            inputs = StoredInputs(
                scenario,
                _build_world(scenario, store, manifest),
                encoding.map_dataset(store, manifest.file_names),
                tables.label_counts,
                tables.faults,
                is_legacy_reading() and is_import_path(scenario.training.model),
                manifest=manifest,
                store=store,
            )
        yield inputs

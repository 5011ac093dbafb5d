"""Turns the inputs of a first start into a snapshot, and derives the job's id from it."""

import os
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from xxhash import xxh3_128_hexdigest

from orbital_rebalancer.base.errors import InputError, ResourceError
from orbital_rebalancer.jobs.fingerprint import describe_settings, hash_module, hash_value
from orbital_rebalancer.jobs.identity import is_resumable_key
from orbital_rebalancer.jobs.inputs import Inputs
from orbital_rebalancer.jobs.snapshot import encoding
from orbital_rebalancer.jobs.snapshot.code_recorder import RecordedSource
from orbital_rebalancer.jobs.snapshot.encoding import EncodedFile
from orbital_rebalancer.jobs.snapshot.manifest import (
    Manifest,
    SourceEntry,
    UserCodeRecord,
    write_manifest,
)
from orbital_rebalancer.jobs.snapshot.originals import list_declared_files
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.jobs.snapshot.user_code import (
    find_loaded_modules,
    find_user_code,
    list_import_names,
    list_root_modules,
)
from orbital_rebalancer.records.codec import FORMAT_VERSION, encode
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.paths import decode_path, encode_path
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.models.weight_signatures import summarize_signatures


@dataclass
class SnapshotDraft:
    """A snapshot that has yet to be written."""

    manifest: Manifest
    contents: dict[str, EncodedFile] = field(repr=False)
    """By file name."""
    copied_paths: dict[str, str]
    """By file name, the originals that are stored as they are."""

    def write_files(self, directory: RunDirectory, names: Iterable[str]) -> None:
        """Write those of names that this draft has."""
        store = FileStore(directory.inputs)
        for name in names:
            if file := self.contents.get(name):
                if store.add_bytes(file.content, file.is_shared) != name or not (
                    store.is_intact(name)
                ):
                    raise ResourceError(
                        f"{store.get_path(name)} or its source in the cache was damaged while the "
                        "run started. Start it again."
                    )
            elif (path := self.copied_paths.get(name)) and not store.add_file(path, name):
                raise InputError(f"{path} was modified while the run started. Start it again.")

    def write_snapshot(self, directory: RunDirectory) -> None:
        """Replace any snapshot in the locked directory. The manifest is written last."""
        self.write_files(directory, dict(self.manifest.list_files()))
        write_manifest(directory, self.manifest)


def describe_fixed_settings(scenario: Scenario) -> dict[str, Any]:
    """Return the keys that are equal on every host and in every start."""
    return {
        key: value
        for key, value in describe_settings(scenario).items()
        if not (is_resumable_key(key) or key.startswith("cluster."))
    }


def draft_snapshot(inputs: Inputs, run_directory: Path) -> SnapshotDraft:
    """Call this after build_job, which may load further modules."""
    files, originals = _encode_inputs(inputs), inputs.originals
    file_names = {role: xxh3_128_hexdigest(file.content) for role, file in files.items()}
    inputs.dataset.verify_pixels()
    contents = {file_names[role]: file for role, file in files.items()}
    compared_names = {role: name for role, name in file_names.items() if files[role].is_compared}
    copied_paths = {
        name: path for entry in originals.declared for path, name in list_declared_files(entry)
    }
    if initial_model := originals.parsed.get("training.initial_model"):
        name = initial_model.content_hash
        file_names[encoding.INITIAL_MODEL] = compared_names[encoding.INITIAL_MODEL] = name
        copied_paths[name] = decode_path(initial_model.path)
    code, sources = _collect_code(inputs)
    for source in sources.values():
        contents[xxh3_128_hexdigest(source.content)] = EncodedFile(source.content)
    settings, signatures = describe_fixed_settings(inputs.scenario), ""
    if is_import_path(inputs.scenario.training.model):
        signatures = summarize_signatures(inputs.trainer.model.weight_signatures)
    declared_names = [entry.file_names for entry in code.declared]
    compared_values = compared_names, inputs.class_names, signatures, declared_names
    hashed_settings = dict(settings)
    if not hashed_settings["constellation.phase_deg"]:  # The id of a job of format 8 lacks the key.
        del hashed_settings["constellation.phase_deg"]
    manifest = Manifest(
        format_version=FORMAT_VERSION,
        reader_version=FORMAT_VERSION,
        job_id=hash_value([hashed_settings, compared_values, _describe_sources(sources)]),
        settings=settings,
        file_names=file_names,
        code=code,
        originals=originals.parsed,
        run_directory=encode_path(os.path.abspath(run_directory)),
    )
    return SnapshotDraft(manifest, contents, copied_paths)


def store_inputs(inputs: Inputs, directory: RunDirectory, job_id: str, reader_version: int) -> None:
    """Give the locked directory of a run that began under an older format its snapshot."""
    draft = draft_snapshot(inputs, directory.root)
    draft.manifest = msgspec.structs.replace(
        draft.manifest, job_id=job_id, reader_version=reader_version
    )
    draft.write_snapshot(directory)


def _encode_inputs(inputs: Inputs) -> dict[str, EncodedFile]:
    weights = encoding.encode_weights(inputs.trainer.export_initial_weights())
    return encoding.encode_dataset(inputs.dataset) | {
        encoding.CONSTELLATION: EncodedFile(encoding.encode_constellation(inputs.world)),
        encoding.TABLES: EncodedFile(encode(inputs.tables)),
        # Computed weights have other last bits on another processor.
        encoding.WEIGHTS: EncodedFile(weights, is_compared=False),
    }


def _collect_code(inputs: Inputs) -> tuple[UserCodeRecord, dict[str, RecordedSource]]:
    """Return the modules that were executed, declared, or named by an import statement."""
    scenario, recorder, declared = inputs.scenario, inputs.recorder, inputs.originals.declared
    for entry in declared:
        for path, _ in list_declared_files(entry):
            if path.endswith(".py"):
                recorder.add_module(Path(path))
    for name, loaded_path in find_loaded_modules(find_user_code(scenario).module_paths).items():
        if name in list_import_names(loaded_path):  # Another name may derive from the path.
            recorder.add_module(loaded_path, name)
    code = find_user_code(
        scenario,
        [
            (Path(path), min(source.module_names, default=""))
            for path, source in recorder.sources.items()
            if path not in recorder.generated_paths
        ],
    )
    for name, module_path in code.module_paths.items():
        if module_path.is_file():  # not inside a zip file
            recorder.add_module(module_path, name)
    root_names = list_root_modules(scenario)
    sources = {
        path: source
        for path, source in sorted(
            recorder.sources.items(), key=lambda item: item[1].module_names.isdisjoint(root_names)
        )
        if path not in recorder.generated_paths
    }
    entries = (
        SourceEntry(
            encode_path(path),
            xxh3_128_hexdigest(source.content),
            tuple(sorted(source.module_names)),
        )
        for path, source in sources.items()
    )
    record = UserCodeRecord(
        sources=tuple(entries),
        declared=declared,
        absent_modules=tuple(sorted(code.absent_names)),
        generated_paths=tuple(map(encode_path, sorted(recorder.generated_paths))),
        library_names=tuple(sorted(code.library_names)),
        working_directory=encode_path(os.getcwd()),
        first_start_ns=None if scenario.cluster.etcd_endpoints else time.time_ns(),
    )
    return record, sources


def _describe_sources(sources: dict[str, RecordedSource]) -> list[tuple[str, str]]:
    """Return each module's name and code hash. Directories and comments may differ by host."""
    return sorted(
        (ascii(sorted(source.module_names) or Path(path).name), hash_module(source.content))
        for path, source in sources.items()
        if source.is_compared
    )

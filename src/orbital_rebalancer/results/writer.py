"""Writes the tables and models of a finished or stopped run."""

import hashlib
import os
import shutil
from pathlib import Path
from typing import Any

import numpy as np
from safetensors import SafetensorError

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.files import replace_file
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.jobs.output_files import write_result
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.tensor_files import TensorFiles, decode_tensors, is_intact
from orbital_rebalancer.results.best_versions import BEST_VERSIONS_FILE, BestVersion
from orbital_rebalancer.results.log_reader import LoggedVersion, LogReader
from orbital_rebalancer.results.log_summary import LogSummary, summarize_log
from orbital_rebalancer.results.log_tables import RoundRow, TransferRow
from orbital_rebalancer.results.region_accuracy import summarize_regions
from orbital_rebalancer.scenario.tables import write_table
from orbital_rebalancer.storage.tensor_store import TensorStore
from orbital_rebalancer.training.models.stages import expand_published_parameters
from orbital_rebalancer.training.server_state import get_published_parameters


def _find_model(job: Job, store: TensorStore, files: TensorFiles) -> bytes | None:
    """Return the model file of a version, if any. A lost one is rewritten from its state."""
    if files.inline_state is not None:
        return job.export_model(get_published_parameters(files.inline_state), files.model)
    if content := store.read_file(files.model):
        return content
    if state := store.read_file(files.state):
        parameters = expand_published_parameters(job.trainer.model.layout, decode_tensors(state))
        content = job.export_model(parameters, files.model)
        if is_intact(files.model, content):
            store.write_files({files.model: content})
            return content
    return None


def _read_model(job: Job, store: TensorStore, files: TensorFiles) -> bytes:
    if (content := _find_model(job, store, files)) is not None:
        return content
    raise InputError(
        f"{store.get_path(files.model)}, the resulting model, is missing or damaged. Copy it from "
        "another host or a backup, and resume the run. On several hosts, a `resume` on each of "
        "them fetches it."
    )


def _recover_model(store: TensorStore, name: str, copy_path: Path) -> None:
    """Write the tensor file name from copy_path, if only that copy is intact."""
    if copy_path.is_file() and store.read_file(name) is None:
        content = copy_path.read_bytes()
        if is_intact(name, content):
            store.write_files({name: content})


def _has_same_values(first: bytes, second: bytes) -> bool:
    """Whether two model files have equal tensors. Their metadata depends on the release."""
    try:
        tensors, other_tensors = decode_tensors(first), decode_tensors(second)
    except SafetensorError:
        return False
    return tensors.keys() == other_tensors.keys() and all(
        np.array_equal(tensor, other_tensors[name]) for name, tensor in tensors.items()
    )


def _link_model(job: Job, store: TensorStore, files: TensorFiles, path: Path) -> None:
    """Give a version's model file the name path, and keep an edited file as previous-N-NAME.

    `check` reports a model that is lost.
    """
    if files.inline_state is not None:
        content = _read_model(job, store, files)
        is_edited = path.exists() and not _has_same_values(path.read_bytes(), content)
        with (write_result if is_edited else replace_file)(path) as temporary_path:
            temporary_path.write_bytes(content)
            temporary_path.chmod(0o444)
        return
    source, replacement = store.get_path(files.model), replace_file(path, path.exists())
    if path.exists():
        if source.exists() and path.samefile(source):
            return
        _recover_model(store, files.model, path)
        if store.read_file(files.model) is None:
            return
        if not is_intact(files.model, path.read_bytes()):
            replacement = write_result(path)
    if source.exists():
        with replacement as temporary_path:
            _link_file(source, temporary_path)


def _link_file(source: Path, path: Path) -> None:
    try:
        path.hardlink_to(source)
    except OSError:  # a file system without hard links
        shutil.copyfile(source, path)


def restore_deleted_models(directory: RunDirectory) -> None:
    """In a finished run, restore each version that only one of models/ and tensors/ still has."""
    if not (directory.commit_log.exists() and os.access(directory.root, os.W_OK)):
        return
    store = TensorStore(directory.tensors)
    for record in LogReader(directory).read_records():
        if isinstance(record, LoggedVersion) and record.is_in_results:
            files, path = record.model.files, directory.get_model_path(record.model.version)
            if files.inline_state is not None:
                continue  # An earlier format has no file in tensors/.
            if not (source := store.get_path(files.model)).exists():
                _recover_model(store, files.model, path)
            elif not path.exists() and store.read_file(files.model) is not None:
                directory.models.mkdir(exist_ok=True)
                with replace_file(path) as temporary_path:
                    _link_file(source, temporary_path)


def _complete_contacts(job: Job, directory: RunDirectory, reader: LogReader) -> bool:
    """Generate the contact rows that this host has missed, and return whether there were any."""
    byte_count = directory.contacts.stat().st_size if directory.contacts.exists() else 0
    if byte_count > reader.last_contact * CONTACT.itemsize:
        return False
    job.world.contacts.get_overlapping(0.0, reader.last_hop_end_s)
    with replace_file(directory.contacts) as path:
        path.write_bytes(job.world.contacts.rows.tobytes())
    return True


def _predict_test_labels(job: Job, model_file: bytes) -> IntArray:
    job.trainer.model.import_tensors(decode_tensors(model_file))
    return job.trainer.predict_in_workers(job.trainer.model.parameters, job.dataset.test.tiles)


def _write_best_versions(
    job: Job,
    directory: RunDirectory,
    store: TensorStore,
    versions: list[tuple[BestVersion, TensorFiles]],
) -> None:
    rows = []
    for version, files in versions:
        accuracy = None  # `check` reports a model that is lost.
        if (content := _find_model(job, store, files)) is not None:
            predictions, labels = _predict_test_labels(job, content), job.dataset.test.labels
            accuracy = float(job.trainer.compute_recalls(predictions, labels).mean())
        rows.append(version._replace(test_accuracy=accuracy))
    with write_result(directory.root / BEST_VERSIONS_FILE) as path:
        write_table(path, BestVersion._fields, rows)


@enter_stage("Writing the tables and models")
def write_results(job: Job, directory: RunDirectory) -> dict[str, Any]:
    """Write rounds.csv, transfers.csv and the models, and return the summary."""
    reader = LogReader(directory)
    summary, store = LogSummary(reader), TensorStore(directory.tensors)
    directory.models.mkdir(exist_ok=True)
    result_path = directory.root / "model.safetensors"
    result_hash = hashlib.sha256(result_path.read_bytes() if result_path.is_file() else b"")
    for record in reader.read_records():
        summary.add_record(record)
        if isinstance(record, LoggedVersion) and record.is_in_results:
            model = record.model
            if result_hash.hexdigest() in model.files.model:  # result_path is replaced below
                _recover_model(store, model.files.model, result_path)
            _link_model(job, store, model.files, directory.get_model_path(model.version))
    if _complete_contacts(job, directory, reader):  # The parts of the mission time depend on them.
        summary = summarize_log(reader := LogReader(directory))
    with write_result(directory.root / "rounds.csv") as path:
        write_table(path, RoundRow._fields, summary.rounds)
    with write_result(directory.root / "transfers.csv") as path:
        write_table(path, TransferRow._fields, summary.transfers)
    model_file = _read_model(job, store, summary.select_model_state().files)
    with write_result(result_path) as path:
        path.write_bytes(model_file)
    if reader.scenario.training.has_fixed_duration:
        _write_best_versions(job, directory, store, summary.best_versions)
    test, predictions = job.dataset.test, _predict_test_labels(job, model_file)
    recalls = job.trainer.compute_recalls(predictions, test.labels)
    return summary.build_summary() | {
        "test_accuracy": float(recalls.mean()),
        "min_class_recall": float(recalls.min()),
        "test_recalls": dict(zip(job.dataset.spec.class_names, recalls.tolist(), strict=True)),
        **summarize_regions(job.dataset.test_regions, test.labels, predictions),
        "has_unknown_initial_split": job.trainer.has_unknown_split,
        "model_sha256": hashlib.sha256(model_file).hexdigest(),
    }

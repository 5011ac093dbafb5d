"""Writes the tables and models of a finished or stopped run."""

import hashlib
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.arrays import Float32Array
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.log_reader import LogReader
from orbital_rebalancer.runs.log_summary import LogSummary, RoundRow, TransferRow
from orbital_rebalancer.scenario.tables import write_table
from orbital_rebalancer.training.export import encode_model


def _write_model(job: Job, path: Path, parameters: Float32Array) -> bytes:
    """Write a safetensors file and return its content."""
    tensors = job.trainer.export_tensors(parameters)
    content = encode_model(tensors, job.scenario.training.model, job.dataset.spec)
    path.write_bytes(content)
    return content


def _complete_contacts(job: Job, directory: RunDirectory, summary: LogSummary) -> None:
    """Generate the contact rows that this host missed by being absent until the job's end."""
    if directory.contacts.stat().st_size <= summary.last_contact * CONTACT.itemsize:
        job.world.contacts.get_overlapping(0.0, summary.final.time_s)
        directory.contacts.write_bytes(job.world.contacts.rows.tobytes())


@enter_stage("Writing the tables and models")
def write_results(job: Job, directory: RunDirectory) -> dict[str, Any]:
    """Write rounds.csv, transfers.csv and the models, and return the summary."""
    reader = LogReader(directory)
    summary = LogSummary(reader)
    directory.models.mkdir(exist_ok=True)
    for epoch in reader.read_epochs():
        summary.add_epoch(epoch)
        if epoch.is_in_results and (model := epoch.commit.model) is not None:
            path = directory.models / f"version-{model.version:05d}.safetensors"
            _write_model(job, path, model.parameters)
    _complete_contacts(job, directory, summary)
    write_table(directory.root / "rounds.csv", RoundRow._fields, summary.rounds)
    write_table(directory.root / "transfers.csv", TransferRow._fields, summary.transfers)
    parameters, test = summary.select_model_state().parameters, job.dataset.test
    model_file = _write_model(job, directory.root / "model.safetensors", parameters)
    recalls = job.trainer.evaluate(parameters, test.tiles, test.labels)
    return summary.build_summary() | {
        "test_accuracy": float(recalls.mean()),
        "min_class_recall": float(recalls.min()),
        "test_recalls": dict(zip(job.dataset.spec.class_names, recalls.tolist(), strict=True)),
        "model_sha256": hashlib.sha256(model_file).hexdigest(),
    }

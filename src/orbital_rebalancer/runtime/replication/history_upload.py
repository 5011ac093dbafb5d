"""Passes a host's history through etcd to a host 0 that is absent at the end of the job."""

import contextlib
import zlib

import msgspec

from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.hosts.topology import Deployment
from orbital_rebalancer.runtime.replication.history_sync import (
    MAX_CHUNK_BYTES,
    get_file_sizes,
    is_host_file,
)
from orbital_rebalancer.runtime.replication.tensor_replication import (
    MAX_RESULT_UPLOAD_BYTES,
    list_tensor_uploads,
    open_result_upload_log,
)
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.storage.commit_log import (
    FencedError,
    LogUnavailableError,
    LogUnwritableError,
)


class _HistoryChunk(msgspec.Struct, array_like=True):
    name: str
    compressed_data: bytes
    is_last: bool
    log_length: int
    """Of the commit log when the job ended. An inventory is valid only at that length."""


def list_result_uploads(deployment: Deployment) -> list[str]:
    """Return the names of all logs of files that hosts may leave for host 0."""
    history_names = (f"history-{index}" for index in range(1, len(deployment.hosts)))
    return [*list_tensor_uploads(deployment), *history_names]


def delete_result_uploads(deployment: Deployment, scenario: Scenario) -> None:
    """Delete the tensor files and histories that a job has left in etcd for host 0."""
    for name in list_result_uploads(deployment):
        with contextlib.closing(open_result_upload_log(deployment, scenario, name)) as log:
            if log.get_length():
                log.delete_log()


def write_history_upload(
    deployment: Deployment, scenario: Scenario, directory: RunDirectory
) -> None:
    """Store this host's history files in etcd, unless they exceed its quota or the limit."""
    name, byte_count = f"history-{deployment.host_index}", 0
    with (
        contextlib.closing(deployment.open_log(scenario, directory.commit_log)) as commit_log,
        contextlib.closing(open_result_upload_log(deployment, scenario, name)) as log,
    ):
        if not (log_length := commit_log.get_length()):
            return  # Host 0 has published the results.
        if log.get_length():
            log.delete_log()
        try:
            term = log.get_leadership().term + 1
            log.acquire_term(term - 1, str(deployment.host_index))
            for file_name, size in get_file_sizes(directory.history, deployment.host_index).items():
                with (directory.history / file_name).open("rb") as file:
                    while data := file.read(MAX_CHUNK_BYTES):
                        is_last = file.tell() >= size
                        chunk = _HistoryChunk(file_name, zlib.compress(data), is_last, log_length)
                        byte_count += len(payload := msgspec.msgpack.encode(chunk))
                        if byte_count > MAX_RESULT_UPLOAD_BYTES:
                            raise LogUnwritableError(
                                f"{name} exceeds {MAX_RESULT_UPLOAD_BYTES} bytes"
                            )
                        log.append(term, log.get_length(), payload)
        except LogUnwritableError:
            log.delete_log()  # also ends a quota alarm
            raise
        except FencedError as error:
            raise LogUnavailableError(f"host 0 collected {name} during its upload") from error
        if not commit_log.get_length():
            log.delete_log()


def collect_history_uploads(
    deployment: Deployment, scenario: Scenario, directory: RunDirectory, log_length: int
) -> None:
    """Copy the files that the other hosts left in etcd into the history directory."""
    for host_index in range(1, len(deployment.hosts)):
        log = open_result_upload_log(deployment, scenario, f"history-{host_index}")
        with contextlib.closing(log):
            chunks = []
            for entry in log.read_entries():
                chunks.append(chunk := msgspec.msgpack.decode(entry.payload, type=_HistoryChunk))
                if chunk.is_last:
                    is_current = chunk.log_length == log_length
                    if is_host_file(chunk.name, host_index):
                        _store_file(directory, chunks, is_current)
                    chunks = []


def _store_file(directory: RunDirectory, chunks: list[_HistoryChunk], is_current: bool) -> None:
    """An event file only grows, so the longer copy is the better one."""
    path = directory.history / chunks[0].name
    parts = [chunk.compressed_data for chunk in chunks]
    if path.suffix == ".jsonl":
        size = sum(len(zlib.decompress(part)) for part in parts)
        is_current = not path.exists() or size > path.stat().st_size
    if is_current:
        with replace_file(path) as temporary_path, temporary_path.open("wb") as file:
            file.writelines(map(zlib.decompress, parts))
        sync_path(directory.history)

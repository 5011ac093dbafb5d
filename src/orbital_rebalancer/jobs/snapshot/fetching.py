"""Completes a snapshot with the files of the job's other hosts."""

from collections.abc import Callable, Iterable
from contextlib import suppress

from orbital_rebalancer.jobs.snapshot.manifest import (
    MANIFEST_FILE,
    DamagedSnapshotError,
    Manifest,
    decode_manifest,
    get_manifest_path,
    list_damaged_files,
    read_manifest,
    write_manifest,
)
from orbital_rebalancer.jobs.snapshot.store import FileStore
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runtime.replication.input_transfer import fetch_input_chunks
from orbital_rebalancer.transport.connection import PeerRoute


def fetch_snapshot(
    directory: RunDirectory,
    job_id: str,
    routes: Iterable[PeerRoute],
    validate_manifest: Callable[[Manifest], None],
) -> bool:
    """Ask each of routes once, and return whether the locked directory has job_id's snapshot.

    validate_manifest may raise an error before any file of a peer's manifest is fetched.
    """
    own_manifests = []
    with suppress(DamagedSnapshotError):
        own_manifests.append(read_manifest(directory))
    for route in routes:
        with suppress(ConnectionError, TimeoutError, DamagedSnapshotError):
            content = b"".join(fetch_input_chunks(route, MANIFEST_FILE))
            # The peer's computed weights may have other last bits, and so another name.
            for manifest in (
                *own_manifests,
                decode_manifest(content, get_manifest_path(directory)),
            ):
                if manifest.job_id == job_id:
                    validate_manifest(manifest)
                    if _fetch_files(directory, manifest, route):
                        write_manifest(directory, manifest)
                        return True
    return False


def _fetch_files(directory: RunDirectory, manifest: Manifest, route: PeerRoute) -> bool:
    store, names = FileStore(directory.inputs), list_damaged_files(directory, manifest)
    failed_names = [
        name for name in names if not store.write_file(name, fetch_input_chunks(route, name))
    ]
    return not failed_names

"""run.json, which ties a run directory to its job."""

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.upgrade import require_known_version
from orbital_rebalancer.runs.outputs import read_json, write_json

IDENTITY_FILE = "run.json"


class HostOptions(msgspec.Struct, frozen=True):
    """A launcher's position in the run. The default runs everything on this host."""

    run_name: str
    hosts: tuple[str, ...] = ()
    host_index: int = 0
    bind_address: str | None = None


class RunIdentity(msgspec.Struct, frozen=True):
    """The content of run.json."""

    format_version: int
    job_id: str
    options: HostOptions


def read_identity(directory: RunDirectory) -> RunIdentity:
    path = directory.root / IDENTITY_FILE
    fields = read_json(path)
    require_known_version(fields.get("format_version", 0), path)
    try:
        return msgspec.convert(fields, RunIdentity)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: {error}") from error


def write_identity(directory: RunDirectory, identity: RunIdentity) -> None:
    write_json(directory.root / IDENTITY_FILE, identity)

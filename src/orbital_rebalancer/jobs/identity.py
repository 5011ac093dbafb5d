"""run.json, which ties a run directory to its job."""

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.compat.reading.run_ids import derive_run_id
from orbital_rebalancer.jobs.fingerprint import JobDescription
from orbital_rebalancer.jobs.outputs import IDENTITY_FILE, read_json, write_json
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.upgrade import require_known_version

STOPPING_KEYS = ("training.horizon_s", "training.stop_on_plateau", "training.energy_budget_wh")


class HostOptions(msgspec.Struct, frozen=True):
    """A launcher's position in the run. The default runs everything on this host."""

    run_name: str
    hosts: tuple[str, ...] = ()
    host_index: int = 0
    bind_address: str | None = None
    engine: Engine = "processes"

    def is_same_host(self, other: "HostOptions") -> bool:
        """Whether other continues this launcher. Each launch chooses its own bind_address."""
        return msgspec.structs.replace(other, bind_address=self.bind_address) == self


class RunIdentity(msgspec.Struct, frozen=True):
    """The content of run.json."""

    format_version: int
    job_id: str
    """Equal on every host, and recorded in the commit log."""
    options: HostOptions
    description: JobDescription = msgspec.field(default_factory=JobDescription)
    product_hash: str | None = None
    """Of the code that last ran the job."""
    directory: str | None = None
    """Where the run was when scenario.toml was written, as encode_path returns it."""
    machine_hash: str | None = None
    """Of the machine on which scenario.toml was written."""
    is_relocated: bool = False
    """Whether directory or machine_hash has changed while the log in etcd kept its name."""
    joined_format_version: int | None = None
    """Of the Genesis, if this host was empty when it joined a job that had begun."""
    run_id: str = ""
    """As in the Genesis. Empty until the directory has found its run."""
    log_id: str = ""
    """The key of the log in etcd. It is the run_id, unless a copy of the directory has forked."""
    enrollment_id: str | None = None
    """The request of an empty host, until a host that has the run grants it."""
    reader_version: int = 8
    """As in inputs/manifest.json, which may have to be rebuilt. Format 8 did not record it."""
    manifest_hash: str = ""
    """Of the files that the manifest names. It verifies a rebuilt manifest of a converted run."""


def is_resumable_key(key: str) -> bool:
    """Whether a resumed run may have another value for key."""
    if key == "data.class_depth":  # the hash of the data set covers its effect
        return True
    return key in STOPPING_KEYS or (key.startswith("cluster.") and key.endswith("_timeout_s"))


def read_identity(directory: RunDirectory) -> RunIdentity:
    path = directory.root / IDENTITY_FILE
    fields = read_json(path)
    require_known_version(fields.get("format_version", 0), path)
    try:
        identity = msgspec.convert(fields, RunIdentity)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: {error}") from error
    return identity if identity.run_id else replace(identity, run_id=derive_run_id(directory))


def write_identity(directory: RunDirectory, identity: RunIdentity) -> None:
    write_json(directory.root / IDENTITY_FILE, identity)

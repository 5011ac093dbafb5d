"""The layout of a run directory, and its description of the simulated world."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.records.captures import CaptureRecord


class WorldRecord(msgspec.Struct, frozen=True, kw_only=True):
    """Per-satellite physical values, stored as MessagePack."""

    format_version: int
    battery_wh: FloatArray
    reserve_wh: FloatArray
    initial_wh: FloatArray
    sunlit_income_w: FloatArray
    eclipse_income_w: FloatArray
    idle_w: FloatArray
    compute_w: FloatArray
    transmit_w: FloatArray
    receive_w: FloatArray
    tiles_per_s: FloatArray
    storage_bytes: FloatArray
    sunlight: RecordArray
    """SUNLIGHT rows."""
    captures: CaptureRecord | msgspec.UnsetType = msgspec.UNSET


@dataclass(frozen=True)
class RunDirectory:
    """Paths inside a run directory."""

    root: Path

    @property
    def scenario(self) -> Path:
        return self.root / "scenario.toml"

    @property
    def inputs(self) -> Path:
        """The snapshot of the job (jobs/snapshot/manifest.py)."""
        return self.root / "inputs"

    @property
    def summary(self) -> Path:
        return self.root / "summary.json"

    @property
    def progress(self) -> Path:
        return self.root / "progress.json"

    @property
    def lock(self) -> Path:
        """Locked while a launcher runs."""
        return self.root / "run.lock"

    @property
    def forecast(self) -> Path:
        return self.root / "forecast.json"

    @property
    def profile(self) -> Path:
        return self.root / "profile.json"

    @property
    def commit_log(self) -> Path:
        """The SQLite log, or on host 0 the mirror of the log in etcd."""
        return self.root / "commit-log.sqlite"

    @property
    def snapshots(self) -> Path:
        """Caches of replayed state (storage/log_snapshots.py)."""
        return self.root / "snapshots"

    @property
    def log_archive(self) -> Path:
        """On one of several hosts, the entries that may leave etcd (storage/log_archive.py)."""
        return self.root / "log-archive" / "entries.sqlite"

    @property
    def world(self) -> Path:
        """One WorldRecord."""
        return self.root / "world.msgpack"

    @property
    def contacts(self) -> Path:
        """Raw CONTACT rows: the contact plan as far as it was generated."""
        return self.root / "contacts-v2.bin"

    @property
    def contacts_v1(self) -> Path:
        """The contact plan of a version 1 run that has not been migrated."""
        return self.root / "contacts-v1.bin"

    @property
    def history(self) -> Path:
        """host-H-START.jsonl event files, and host-H.inventory.json of other hosts' stores."""
        return self.root / "history"

    def get_inventory_path(self, host_index: int) -> Path:
        return self.history / f"host-{host_index}.inventory.json"

    @property
    def replicated_debits(self) -> Path:
        """In format 7, the LoadDebited events that etcd held for host 0, as JSON lines."""
        return self.root / "replicated-debits.jsonl"

    @property
    def position(self) -> Path:
        """On etcd, the last entry that this directory has seen (position_file.py)."""
        return self.root / "position"

    @property
    def models(self) -> Path:
        return self.root / "models"

    @property
    def tensors(self) -> Path:
        """The files that log entries name (records/tensor_files.py)."""
        return self.root / "tensors"

    @property
    def fault_checkpoint(self) -> Path:
        return self.injector / "checkpoint"

    @property
    def injector(self) -> Path:
        """The state of the scheduled faults. A finished run keeps it, as it may be reopened."""
        return self.root / "injector"

    @property
    def satellites(self) -> Path:
        return self.root / "satellites"

    @property
    def cameras(self) -> Path:
        """Has each satellite's CaptureLog, if the job captures its tiles."""
        return self.root / "cameras"

    def get_model_path(self, version: int) -> Path:
        """Return the file in models/ of this version."""
        return self.models / f"version-{version:05d}.safetensors"

    def get_intact_tiles_path(self, satellite: int) -> Path:
        """The ranges that the satellite's last scheduled disk fault left intact, as JSON."""
        return self.injector / f"intact-{satellite}"

    def get_camera_faults_path(self, satellite: int) -> Path:
        """The scheduled faults that have cost the satellite captures."""
        return self.injector / f"camera-{satellite}"

    def get_satellite_directory(self, satellite: int) -> Path:
        """Return the directory of the satellite with this index."""
        return self.satellites / str(satellite)

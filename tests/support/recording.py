"""A recorded run in a form that tests can edit."""

import copy
import hashlib
from dataclasses import dataclass
from unittest import mock

import pytest
from msgspec.structs import replace

from orbital_rebalancer.checker.check import check_history
from orbital_rebalancer.checker.history import windows
from orbital_rebalancer.records import run_files
from orbital_rebalancer.records.codec import encode_packed
from orbital_rebalancer.records.facts import Fact, Inventories
from orbital_rebalancer.records.history import (
    BundleReceived,
    EpochStarted,
    HostStopped,
    read_events,
)
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory

FIRST_REMOTE_SATELLITE = 8


def index_payloads(payloads):
    return {hashlib.sha256(payload).digest(): index for index, payload in enumerate(payloads)}


@dataclass
class Recording:
    scenario: object
    records: list
    entry_terms: list
    terms: list
    files: list
    world: object
    contacts: object
    stores: dict
    tensor_files: dict
    entry_indices: dict
    """By the hash that each entry was recorded with."""

    @staticmethod
    def from_directory(path):
        directory = RunDirectory(path)
        with run_files.open_log(directory) as (entries, terms):
            # check_history reads the stores themselves, which a test may edit.
            kept = (row for row in entries if type(decode_log_record(row[2])) is not Inventories)
            _, entry_terms, payloads = zip(*kept, strict=True)
        return Recording(
            run_files.read_scenario(directory),
            list(map(decode_log_record, payloads)),
            list(entry_terms),
            terms,
            [list(read_events(file)) for file in run_files.list_history_files(directory)],
            run_files.read_world(directory),
            run_files.read_contacts(directory).copy(),
            {
                int(store.name): {file.name: file.read_bytes() for file in store.iterdir()}
                for store in directory.satellites.iterdir()
            },
            {file.name: file.read_bytes() for file in directory.tensors.iterdir()},
            index_payloads(payloads),
        )

    @staticmethod
    def from_cluster(cluster):
        _, entry_terms, payloads = zip(*cluster.log.read_entries(), strict=True)
        return Recording(
            cluster.job.scenario,
            cluster.read_records(),
            list(entry_terms),
            cluster.log.read_terms(),
            [[*cluster.events, HostStopped()]],
            copy.deepcopy(cluster.job.build_world_record()),
            cluster.job.world.contacts.rows.copy(),
            {satellite: disk.copy_files() for satellite, disk in enumerate(cluster.disks)},
            dict(cluster.tensors.archive),
            index_payloads(payloads),
        )

    @property
    def events(self):
        return self.files[0]

    def build_entries(self):
        """Encode the records with a valid hash chain, so that an edit breaks only what it edits."""
        entries = []
        for index, (record, term) in enumerate(zip(self.records, self.entry_terms, strict=False)):
            if entries and not isinstance(record, Fact):
                *_, parent = entries[min(self.entry_indices[record.previous_hash], index - 1)]
                record = replace(record, previous_hash=hashlib.sha256(parent).digest())
            entries.append((index, term, encode_packed(record)))
        return entries

    def check(self, entries=None, window_row_count=500):
        """The default gives each window a few epochs, so that violations span several windows."""
        entries = self.build_entries() if entries is None else entries
        hashes = {
            digest.hex(): hashlib.sha256(entries[index][2]).hexdigest()
            for digest, index in self.entry_indices.items()
            if index < len(entries)
        }
        files = [
            [
                replace(event, head_hash=hashes.get(event.head_hash, event.head_hash))
                if type(event) is BundleReceived
                else event
                for event in events
            ]
            for events in self.files
        ]
        with mock.patch.object(windows, "WINDOW_ROW_COUNT", window_row_count):
            return check_history(
                self.scenario,
                entries,
                self.terms,
                files,
                self.world,
                self.contacts,
                self.stores,
                self.tensor_files,
            )

    def find_event(self, event_type, predicate=lambda event: True):
        """Return the index and value of the first match."""
        return next(
            (index, event)
            for index, event in enumerate(self.events)
            if isinstance(event, event_type) and predicate(event)
        )

    def edit_event(self, original, **changes):
        self.events[self.events.index(original)] = replace(original, **changes)

    def edit_events(self, event_type, build_changes):
        self.files[0] = [
            replace(event, **build_changes(event)) if type(event) is event_type else event
            for event in self.events
        ]

    def find_record(self, record_type, predicate=lambda record: True):
        return next(item for item in self.records if type(item) is record_type and predicate(item))

    def remove_events(self, event_type, predicate=lambda event: True):
        kept = [
            event for event in self.events if not (type(event) is event_type and predicate(event))
        ]
        assert len(kept) < len(self.events)
        self.files[0] = kept

    def find_commit(self, predicate):
        """Return the plan and the commit of the first matching epoch."""
        commit = next(
            record for record in self.records if type(record) is Commit and predicate(record)
        )
        plans = (
            record
            for record in self.records
            if type(record) is Plan and record.epoch == commit.epoch
        )
        return next(plans), commit

    def edit_record(self, original, **changes):
        index = next(index for index, record in enumerate(self.records) if record is original)
        self.records[index] = replace(original, **changes)

    def edit_scenario(self, section, **changes):
        settings = replace(getattr(self.scenario, section), **changes)
        self.scenario = replace(self.scenario, **{section: settings})


def register_edit(edits, code):
    """Return a decorator that adds an edit, which must cause the violation code, to edits."""

    def append_edit(edit):
        edits.append(pytest.param(code, edit, id=edit.__name__))
        return edit

    return append_edit


def get_codes(result):
    return {violation.code for violation in result.violations}


def split_hosts(run):
    """Move the events of the satellites from FIRST_REMOTE_SATELLITE on to a second host."""
    start, *events = run.events
    zeros = [0] * len(start.checksum_sums)
    local = [replace(start, stop_satellite=FIRST_REMOTE_SATELLITE)]
    remote = [
        replace(start, host_index=1, first_satellite=FIRST_REMOTE_SATELLITE, checksum_sums=zeros)
    ]
    for event in events:
        node = getattr(event, "source", getattr(event, "satellite", 0))
        (remote if FIRST_REMOTE_SATELLITE <= node < len(run.stores) else local).append(event)
        if isinstance(event, EpochStarted | HostStopped):
            remote.append(event)
    run.files = [local, remote]

"""A recorded run in a form that tests can edit."""

import hashlib
from dataclasses import dataclass

from msgspec.structs import replace

from orbital_rebalancer.checker import run_files
from orbital_rebalancer.checker.check import check_history
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.history import EpochStarted, HostStopped, Sent, read_events
from orbital_rebalancer.records.log import Commit, Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory

FIRST_REMOTE_SATELLITE = 8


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

    @staticmethod
    def from_directory(path):
        directory = RunDirectory(path)
        with run_files.open_log(directory) as (entries, terms):
            _, entry_terms, payloads = zip(*entries, strict=True)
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
        )

    @property
    def events(self):
        return self.files[0]

    def build_entries(self):
        """Encode the records with a valid hash chain, so that an edit breaks only what it edits."""
        entries = []
        for index, (record, term) in enumerate(zip(self.records, self.entry_terms, strict=False)):
            if entries:
                record = replace(record, previous_hash=hashlib.sha256(entries[-1][2]).digest())
            entries.append((index, term, encode(record)))
        return entries

    def check(self, entries=None):
        entries = self.build_entries() if entries is None else entries
        arguments = (self.terms, self.files, self.world, self.contacts, self.stores)
        return check_history(self.scenario, entries, *arguments, self.tensor_files)

    def find_event(self, event_type, predicate=lambda event: True):
        """Return the index and value of the first match."""
        return next(
            (index, event)
            for index, event in enumerate(self.events)
            if isinstance(event, event_type) and predicate(event)
        )

    def edit_event(self, original, **changes):
        self.events[self.events.index(original)] = replace(original, **changes)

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
        node = event.source if type(event) is Sent else getattr(event, "satellite", 0)
        (remote if FIRST_REMOTE_SATELLITE <= node < len(run.stores) else local).append(event)
        if isinstance(event, EpochStarted | HostStopped):
            remote.append(event)
    run.files = [local, remote]

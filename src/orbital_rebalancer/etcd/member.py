"""The supervisor of one etcd member: it starts etcd only as runtime.etcd_restart allows."""

import fcntl
import logging
import os
import secrets
import shutil
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import grpc
from msgspec.structs import replace

from orbital_rebalancer.base.processes.child_process import start_child
from orbital_rebalancer.etcd.config import (
    MEMBER_COUNT,
    PLAINTEXT_MARKER_NAME,
    ClusterConfig,
    remove_tls,
)
from orbital_rebalancer.etcd.content import compute_digests, find_damaged_members, is_database_crash
from orbital_rebalancer.etcd.process import decode_config
from orbital_rebalancer.etcd.restart import (
    MemberStatus,
    StartMode,
    can_peers_form_quorum,
    choose_start_mode,
    find_bootstrap_nonces,
    is_bootstrap_abandoned,
    is_own_copy_corrupt,
    mask_log_position,
)
from orbital_rebalancer.etcd.status import fetch_status, serve_status
from orbital_rebalancer.etcd.wal import LogPosition, read_log_position
from orbital_rebalancer.storage.commit_log import LogUnavailableError
from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs

_POLL_INTERVAL_S = 0.1
_RESTART_INTERVAL_S = 1.0
_REQUEST_TIMEOUT_S = 3.0
_COMPARISON_INTERVAL_S = 60.0
_MAX_COMPARISON_SHARE = 0.01
"""Of the wall-clock time, while all members agree."""
_MAX_DATABASE_CRASH_COUNT = 2
_CRASH_OUTPUT_BYTES = 2**16
_PROBE_KEY = b"/orbital-rebalancer/probe"
_logger = logging.getLogger(__name__)


class _StartOptions(NamedTuple):
    bootstrap_nonces: tuple[str, ...] = ()
    """Of a new cluster."""
    learner_id: int | None = None
    plaintext_indices: Sequence[int] = ()


class MemberSupervisor:
    def __init__(self, config: ClusterConfig, index: int) -> None:
        self._config = config
        self._index = index
        self._peer_indices = [peer for peer in range(MEMBER_COUNT) if peer != index]
        self._directory = config.get_member_directory(index)
        self._data_directory = self._directory / "data"
        self._database_path = self._data_directory / "member" / "snap" / "db"
        # Present until a rejoined member votes, and from when its database is found corrupt.
        # Such a member cannot help to restart the cluster.
        self._learner_marker = self._directory / "learner"
        self._plaintext_marker = self._directory / PLAINTEXT_MARKER_NAME
        # A running member is never used as evidence, so this is the safe initial status.
        self._status = MemberStatus(index, is_running=True)
        self._log_position = LogPosition()
        """Of the write-ahead log, while the member is stopped."""
        self._last_message = ""
        self._database_crash_count = 0
        """Of consecutive starts, since the member was last ready."""

    def run_forever(self) -> None:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        with (self._config.directory / f"member{self._index}.lock").open("w") as lock_file:
            # etcd inherits the lock, so no predecessor is still writing once it is acquired.
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            with serve_status(self._config, self._index, lambda: self._status):
                while True:
                    start_s = time.monotonic()
                    self._run_member(lock_file.fileno())
                    time.sleep(max(0.0, start_s + _RESTART_INTERVAL_S - time.monotonic()))

    def _run_member(self, lock_descriptor: int) -> None:
        """Start etcd once that is safe, and return when it has stopped."""
        self._log_position, nonce = read_log_position(self._data_directory), secrets.token_hex(8)
        self._publish_stopped_status(nonce)
        bootstrap_nonces, learner_id, plaintext_indices = self._wait_for_start(nonce)
        self._status = MemberStatus(self._index, True, bootstrap_nonces=bootstrap_nonces)
        token = "-".join(bootstrap_nonces) or None
        command = self._config.build_command(self._index, token, plaintext_indices)
        # etcd reads its flags from ETCD_* variables too, and would dial peers through a proxy.
        environment = {k: v for k, v in os.environ.items() if not k.startswith("ETCD_")}
        environment |= {"NO_PROXY": "*", "no_proxy": "*"}
        self._directory.mkdir(mode=0o700, exist_ok=True)
        log_path = self._directory / "etcd.log"
        with log_path.open("ab") as log_file:
            log_offset = log_file.tell()
            process = start_child(
                command,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env=environment,
                pass_fds=[lock_descriptor],
            )
        try:
            self._status = replace(self._status, process_id=process.pid)
            if self._wait_until_voting(process, learner_id):
                self._monitor_member(process)
        finally:
            process.kill()
            process.wait()
        self._log_if_changed(f"etcd stopped with status {process.returncode}; see {log_path}")
        with suppress(FileNotFoundError), log_path.open("rb") as output:
            output.seek(max(log_offset, log_path.stat().st_size - _CRASH_OUTPUT_BYTES))
            has_crashed = process.returncode > 0 and is_database_crash(output.read())
            self._database_crash_count = self._database_crash_count + 1 if has_crashed else 0

    def _publish_stopped_status(self, nonce: str) -> None:
        status = MemberStatus(self._index, False, nonce, self._log_position)
        must_mask = self._is_database_unusable() or self._learner_marker.exists()
        self._status = mask_log_position(status) if must_mask else status

    def _is_database_unusable(self) -> bool:
        return self._database_crash_count >= _MAX_DATABASE_CRASH_COUNT

    def _mark_corrupt(self, cause: str) -> None:
        """Report an empty log from now on. The data stays until both peers are verified."""
        self._log_if_changed(f"its database is corrupt ({cause}), so it will rejoin")
        self._directory.mkdir(mode=0o700, exist_ok=True)
        self._learner_marker.touch()
        self._sync_directories()

    def _wait_for_start(self, nonce: str) -> _StartOptions:
        resume = _StartOptions(plaintext_indices=[self._index] * self._plaintext_marker.exists())
        refusal = ""
        while True:
            replies = {peer: fetch_status(self._config, peer) for peer in self._peer_indices}
            peers = [reply for reply in replies.values() if isinstance(reply, MemberStatus)]
            # A crash does not prove corruption. The member reports an empty log only while its
            # peers can form a quorum without it, and otherwise tries its database again.
            if not can_peers_form_quorum(peers):
                self._database_crash_count = 0
            self._publish_stopped_status(nonce)
            mode = choose_start_mode(self._status, peers)
            details = "; ".join(
                f"member {i}: {_describe_reply(reply)}" for i, reply in replies.items()
            )
            cause = "etcd crashes on its database; " if self._is_database_unusable() else ""
            self._log_if_changed(f"{cause}{refusal or mode.value} ({details})")
            refusal = ""
            if mode is StartMode.BOOTSTRAP:
                self._keep_unreadable_data()
                self._discard_data(is_learner=False)
                return _StartOptions(find_bootstrap_nonces(self._status, peers))
            if mode is StartMode.RESUME:
                return resume
            if mode is StartMode.REJOIN:
                with suppress(grpc.RpcError, LogUnavailableError):
                    self._synchronize_peers()
                    digests = compute_digests(self._config, self._peer_indices)
                    # Either peer may be the Raft leader, whose database this member would get.
                    damages = find_damaged_members(self._config, digests)
                    distinct_count = len(set(digests.values()))
                    if damages and (distinct_count > 1 or self._database_path.exists()):
                        texts = (f"member {i} is corrupt, {text}" for i, text in damages.items())
                        refusal = f"keeping its data: {'; '.join(texts)}"
                        time.sleep(_RESTART_INTERVAL_S)
                    elif len(digests) == len(self._peer_indices) and distinct_count == 1:
                        member_id = self._replace_identity()
                        plaintext_indices = self._list_plaintext_indices(self._peer_indices[0])
                        return _StartOptions((), member_id, plaintext_indices)
                    elif distinct_count > 1 and self._status.position != LogPosition():
                        # The one damaged disk is a peer's. This copy is intact, and shows which.
                        self._log_if_changed("resuming, because the peers' databases differ")
                        return resume
            time.sleep(_POLL_INTERVAL_S)

    def _keep_unreadable_data(self) -> None:
        """Rename a database without a usable write-ahead log: no peer of a new cluster has it."""
        if self._status.position == LogPosition() and self._database_path.exists():
            self._data_directory.rename(self._directory / f"unreadable-data-{time.time_ns()}")

    def _replace_identity(self) -> int:
        """Remove this member from the cluster, add it as a learner and return its new id."""
        peer, peer_url = self._peer_indices[0], self._config.peer_urls[self._index]
        for member in self._list_members(peer):
            if not {peer_url, remove_tls(peer_url)}.isdisjoint(member.peerURLs):
                self._call_rpc(
                    peer, "Cluster", "MemberRemove", rpc.MemberRemoveRequest(ID=member.ID)
                )
        # Both peers are verified and have stored the removal, so this copy is redundant.
        self._discard_data(is_learner=True)
        self._log_position, self._database_crash_count = LogPosition(), 0
        self._publish_stopped_status(self._status.nonce)
        request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
        member_id: int = self._call_rpc(peer, "Cluster", "MemberAdd", request).member.ID
        self._synchronize_peers()  # etcd takes its id from the member list of either peer.
        return member_id

    def _wait_until_voting(self, process: subprocess.Popen[bytes], learner_id: int | None) -> bool:
        """Return True once the member votes, or False if it has to stop."""
        while process.poll() is None:
            if learner_id is not None:
                # etcd refuses the promotion until the learner has caught up.
                with suppress(grpc.RpcError):
                    request = rpc.MemberPromoteRequest(ID=learner_id)
                    self._call_rpc(self._peer_indices[0], "Cluster", "MemberPromote", request)
            # Only a voter serves a write, which also syncs the commit index of the promotion.
            # A deletion is the one write that etcd accepts above its quota.
            with suppress(grpc.RpcError):
                self._call_rpc(
                    self._index, "KV", "DeleteRange", rpc.DeleteRangeRequest(key=_PROBE_KEY)
                )
                self._learner_marker.unlink(missing_ok=True)
                self._sync_directories()
                return True
            peers = self._fetch_peers()
            if is_bootstrap_abandoned(self._status, peers):
                return False
            if learner_id is not None and not all(peer.is_running for peer in peers):
                return False  # The stopped peer can resume only beside another stopped member.
            time.sleep(_POLL_INTERVAL_S)
        return False

    def _monitor_member(self, process: subprocess.Popen[bytes]) -> None:
        """Compare the database with the peers' until etcd exits, or the member has to rejoin."""
        next_comparison_s, pause_s = 0.0, _POLL_INTERVAL_S
        compared_peers: Sequence[MemberStatus] = ()
        while process.poll() is None:
            peers, start_s = self._fetch_peers(), time.monotonic()
            # A restarted peer does not rejoin while this member's database is corrupt.
            if start_s >= next_comparison_s or peers != compared_peers:
                compared_peers, next_comparison_s = peers, 0.0
                indices = [self._index, *(peer.index for peer in peers if peer.is_running)]
                digests = compute_digests(self._config, indices)
                try:
                    if self._must_rejoin(digests, peers):
                        return
                except LogUnavailableError:
                    digests = {}
                if self._index in digests and not self._plaintext_marker.exists():
                    self._status = replace(self._status, is_ready=True)
                    self._database_crash_count = 0
                    self._log_if_changed(f"ready at {self._config.endpoints[self._index]}")
                    duration_s = time.monotonic() - start_s
                    pause_s = max(_RESTART_INTERVAL_S, duration_s)
                    if len(digests) == len(indices) and len(set(digests.values())) == 1:
                        interval_s = max(_COMPARISON_INTERVAL_S, duration_s / _MAX_COMPARISON_SHARE)
                        next_comparison_s = start_s + interval_s
            with suppress(subprocess.TimeoutExpired):
                process.wait(pause_s)

    def _must_rejoin(self, digests: Mapping[int, bytes], peers: Sequence[MemberStatus]) -> bool:
        """Return whether this running member is corrupt, or the next to turn on TLS for peers."""
        if len(set(digests.values())) > 1:
            damages = find_damaged_members(self._config, digests)
            if is_own_copy_corrupt(self._index, digests, damages, peers):
                self._mark_corrupt(damages.get(self._index, "it differs from those of both peers"))
                return True
        elif self._plaintext_marker.exists() and len(digests) == MEMBER_COUNT:
            with suppress(grpc.RpcError):
                pending = self._list_plaintext_indices(self._index)
                are_peers_settled = all(peer.is_ready or peer.index in pending for peer in peers)
                return are_peers_settled and self._index == min(pending, default=self._index)
        return False

    def _list_members(self, index: int) -> Any:
        return self._call_rpc(index, "Cluster", "MemberList", rpc.MemberListRequest()).members

    def _list_plaintext_indices(self, index: int) -> list[int]:
        """Return the members whose peer URL is http://, according to member index."""
        urls = {url for member in self._list_members(index) for url in member.peerURLs}
        return [i for i, url in enumerate(self._config.peer_urls) if remove_tls(url) in urls]

    def _fetch_peers(self) -> Sequence[MemberStatus]:
        replies = (fetch_status(self._config, peer) for peer in self._peer_indices)
        return [reply for reply in replies if isinstance(reply, MemberStatus)]

    def _synchronize_peers(self) -> None:
        """Wait until both peers have applied every committed entry."""
        for peer in self._peer_indices:
            self._call_rpc(peer, "KV", "Range", rpc.RangeRequest(key=_PROBE_KEY))

    def _call_rpc(self, index: int, service: str, method: str, request: Any) -> Any:
        with open_channel(self._config.endpoints[index], self._config.credentials) as channel:
            stub = getattr(stubs, f"{service}Stub")(channel)
            return getattr(stub, method)(request, timeout=_REQUEST_TIMEOUT_S)

    def _discard_data(self, *, is_learner: bool) -> None:
        # The marker comes first, so a partly deleted directory is never taken for a log.
        self._directory.mkdir(mode=0o700, exist_ok=True)
        self._learner_marker.touch()
        self._sync_directories()
        with suppress(FileNotFoundError):
            shutil.rmtree(self._data_directory)
        self._plaintext_marker.unlink(missing_ok=True)
        self._data_directory.mkdir(mode=0o700)
        if not is_learner:
            self._learner_marker.unlink()
        self._sync_directories()

    def _sync_directories(self) -> None:
        for directory in (self._directory, self._config.directory, self._config.directory.parent):
            descriptor = os.open(directory, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def _log_if_changed(self, message: str) -> None:
        if message != self._last_message:
            _logger.info("member %d: %s", self._index, message)
        self._last_message = message


def _describe_reply(reply: MemberStatus | str) -> str:
    if isinstance(reply, str):
        return f"no status, {reply}"
    if reply.is_running:
        return "running"
    if reply.has_unreported_log:
        return "stopped, with data that it cannot use"
    return "stopped at term {}, index {}".format(*reply.position)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    MemberSupervisor(decode_config(sys.argv[1]), int(sys.argv[2])).run_forever()

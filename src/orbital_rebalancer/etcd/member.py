"""The supervisor of one etcd member: it starts etcd only as runtime.etcd_restart allows."""

import fcntl
import logging
import os
import secrets
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import grpc
from msgspec.structs import replace

from orbital_rebalancer.base.child_process import start_child
from orbital_rebalancer.etcd.config import MEMBER_COUNT, ClusterConfig
from orbital_rebalancer.etcd.process import decode_config
from orbital_rebalancer.etcd.restart import (
    MemberStatus,
    StartMode,
    choose_start_mode,
    find_bootstrap_nonces,
    is_bootstrap_abandoned,
)
from orbital_rebalancer.etcd.status import fetch_status, serve_status
from orbital_rebalancer.etcd.wal import LogPosition, read_log_position
from orbital_rebalancer.storage.etcd_client import open_channel, rpc, stubs

_POLL_INTERVAL_S = 0.1
_RESTART_INTERVAL_S = 1.0
_REQUEST_TIMEOUT_S = 3.0
_PROBE_KEY = b"/orbital-rebalancer/probe"
_logger = logging.getLogger(__name__)


class MemberSupervisor:
    def __init__(self, config: ClusterConfig, index: int) -> None:
        self._config = config
        self._index = index
        self._peer_indices = [peer for peer in range(MEMBER_COUNT) if peer != index]
        self._directory = config.get_member_directory(index)
        self._data_directory = self._directory / "data"
        # Present until a rejoined member votes. A learner cannot help to restart the cluster.
        self._learner_marker = self._directory / "learner"
        # A running member is never used as evidence, so this is the safe initial status.
        self._status = MemberStatus(index, is_running=True)
        self._last_message = ""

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
        is_learner = self._learner_marker.exists()
        position = LogPosition() if is_learner else read_log_position(self._data_directory)
        self._status = MemberStatus(self._index, False, secrets.token_hex(8), position)
        bootstrap_nonces, learner_id = self._wait_for_start()
        self._status = MemberStatus(self._index, True, bootstrap_nonces=bootstrap_nonces)
        command = self._config.build_command(self._index, "-".join(bootstrap_nonces) or None)
        # etcd reads its flags from ETCD_* variables too, and would dial peers through a proxy.
        environment = {k: v for k, v in os.environ.items() if not k.startswith("ETCD_")}
        environment |= {"NO_PROXY": "*", "no_proxy": "*"}
        self._directory.mkdir(mode=0o700, exist_ok=True)
        log_path = self._directory / "etcd.log"
        with log_path.open("ab") as log_file:
            process = start_child(
                command,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env=environment,
                pass_fds=[lock_descriptor],
            )
        try:
            self._status = replace(self._status, process_id=process.pid)
            if self._wait_until_ready(process, learner_id):
                self._status = replace(self._status, is_ready=True)
                self._log_if_changed(f"ready at {self._config.endpoints[self._index]}")
                process.wait()
        finally:
            process.kill()
            process.wait()
        self._log_if_changed(f"etcd stopped with status {process.returncode}; see {log_path}")

    def _wait_for_start(self) -> tuple[tuple[str, ...], int | None]:
        """Return the nonces of a new cluster, if any, and the member id of a learner, if any."""
        while True:
            replies = {peer: fetch_status(self._config, peer) for peer in self._peer_indices}
            peers = [reply for reply in replies.values() if isinstance(reply, MemberStatus)]
            mode = choose_start_mode(self._status, peers)
            details = "; ".join(
                f"member {i}: {_describe_reply(reply)}" for i, reply in replies.items()
            )
            self._log_if_changed(f"{mode.value} ({details})")
            if mode is StartMode.BOOTSTRAP:
                self._discard_data(is_learner=False)
                return find_bootstrap_nonces(self._status, peers), None
            if mode is StartMode.RESUME:
                return (), None
            if mode is StartMode.REJOIN:
                with suppress(grpc.RpcError):
                    return (), self._replace_identity()
            time.sleep(_POLL_INTERVAL_S)

    def _replace_identity(self) -> int:
        """Remove this member from the cluster, add it as a learner and return its new id."""
        peer, peer_url = self._peer_indices[0], self._config.peer_urls[self._index]
        self._synchronize_peers()
        for member in self._call_rpc(
            peer, "Cluster", "MemberList", rpc.MemberListRequest()
        ).members:
            if peer_url in member.peerURLs:
                self._call_rpc(
                    peer, "Cluster", "MemberRemove", rpc.MemberRemoveRequest(ID=member.ID)
                )
        # Both peers have stored the removal and so all earlier entries: this copy is redundant.
        self._discard_data(is_learner=True)
        self._status = replace(self._status, position=LogPosition())
        request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
        member_id: int = self._call_rpc(peer, "Cluster", "MemberAdd", request).member.ID
        self._synchronize_peers()  # etcd takes its id from the member list of either peer.
        return member_id

    def _wait_until_ready(self, process: subprocess.Popen[bytes], learner_id: int | None) -> bool:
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
    return "stopped at term {}, index {}".format(*reply.position)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    MemberSupervisor(decode_config(sys.argv[1]), int(sys.argv[2])).run_forever()

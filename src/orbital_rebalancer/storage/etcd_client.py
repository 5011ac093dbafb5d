"""A blocking etcd client with mutual TLS, endpoint rotation and adaptive timeouts.

aetcd's own client is asynchronous and has no TLS, so only its generated gRPC stubs are used.
"""

import os
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any
from urllib.parse import SplitResult, urlsplit

import grpc
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.storage.commit_log import (
    LogCorruptError,
    LogUnavailableError,
    LogUnwritableError,
)
from orbital_rebalancer.transport.addresses import is_loopback
from orbital_rebalancer.transport.credentials import (
    SECRET_VARIABLE,
    Credentials,
    find_local_credentials,
)

# gRPC's own resolver ignores nsswitch.conf, and so the names of NIS, LDAP and mDNS.
os.environ.setdefault("GRPC_DNS_RESOLVER", "native")

# The generated classes have no type information.
rpc: Any = rpc_pb2
stubs: Any = rpc_pb2_grpc

_DEFRAGMENT_TIMEOUT_S = 300.0
_MIN_ATTEMPT_TIMEOUT_S = 0.25
_ASSUMED_BYTES_PER_S = 20e6
_RETRY_INTERVAL_S = 0.02
# etcd reports a full quota and transient overload under the same gRPC status code.
_QUOTA_MESSAGE = "database space exceeded"
_PERMANENT_CODES = (
    grpc.StatusCode.FAILED_PRECONDITION,
    grpc.StatusCode.INVALID_ARGUMENT,
    grpc.StatusCode.OUT_OF_RANGE,
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.UNAUTHENTICATED,
)


def _parse_endpoint(endpoint: str) -> SplitResult:
    try:
        url = urlsplit(endpoint if "://" in endpoint else f"//{endpoint}")
        if not url.hostname or not url.port or url.scheme not in ("", "http", "https"):
            raise ValueError("expected HOST:PORT, http://HOST:PORT or https://HOST:PORT")
    except ValueError as error:
        raise InputError(f"etcd endpoint {endpoint!r}: {error}") from error
    return url


def open_channel(endpoint: str, credentials: Credentials | None) -> Any:
    """Return a lazily connected channel to `[http[s]://]HOST:PORT`.

    Without a scheme, TLS is used if there are credentials. Plaintext is for loopback only.
    """
    url = _parse_endpoint(endpoint)
    target = f"dns:///{url.netloc}"
    options: list[tuple[str, int | str]] = [
        ("grpc.enable_http_proxy", 0),
        ("grpc.max_receive_message_length", 64 * 2**20),
        ("grpc.use_local_subchannel_pool", 1),
    ]
    if credentials is None or url.scheme == "http":
        if url.scheme == "https" or not is_loopback(url.hostname or ""):
            raise InputError(
                f"etcd endpoint {endpoint!r} requires mutual TLS: use https:// and provide the "
                f"secret in ${SECRET_VARIABLE}"
            )
        return grpc.insecure_channel(target, options)
    if credentials.server_name is not None:
        options.append(("grpc.ssl_target_name_override", credentials.server_name))
    channel_credentials = grpc.ssl_channel_credentials(
        credentials.ca_path.read_bytes(),
        credentials.key_path.read_bytes(),
        credentials.certificate_path.read_bytes(),
    )
    return grpc.secure_channel(target, channel_credentials, options)


def _list_routes(
    endpoint: str, credentials: Credentials | None
) -> list[tuple[str, Credentials | None]]:
    """Return the arguments of open_channel to try in turn.

    An etcd on loopback may have been started without a secret. Then it requires this user's.
    """
    url = _parse_endpoint(endpoint)
    local_credentials = find_local_credentials() if is_loopback(url.hostname or "") else None
    if local_credentials is None:
        return [(endpoint, credentials)]
    local_route = (url.netloc, local_credentials)
    if credentials is None and url.scheme == "https":
        return [local_route]
    return [(endpoint, credentials), local_route]


class EtcdClient:
    """Calls etcd's key-value service. Requests are retried, so they must be idempotent."""

    def __init__(
        self, endpoints: Sequence[str], credentials: Credentials | None, timeout_s: float
    ) -> None:
        if not endpoints:
            raise InputError("at least one etcd endpoint is required")
        for endpoint in endpoints:
            open_channel(*_list_routes(endpoint, credentials)[0]).close()
        self._endpoints = tuple(endpoints)
        self._credentials = credentials
        self._timeout_s = timeout_s
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._endpoint_index = 0
        self._route_index = 0
        self._latencies_s: dict[str, float] = {}
        self._cluster_id = 0
        self._revision = 0
        self._connect_endpoint()

    def call(self, method: str, request: Any) -> Any:
        """Return the response of the KV method named `method`."""
        return self.call_concurrently(method, [request])[0]

    def call_concurrently(self, method: str, requests: Sequence[Any]) -> list[Any]:
        """Send `requests` at once and return their responses in the same order."""
        if os.getpid() != self._process_id:
            raise RuntimeError("the etcd client was opened before a fork; open it in the child")
        transfer_s = sum(request.ByteSize() for request in requests) / _ASSUMED_BYTES_PER_S
        elapsed_s = 0.0
        while True:
            # A request forwarded to a dead leader is never answered, so attempts are short.
            # They grow with the time spent and the last latency, so a slow cluster still works.
            timeout_s = transfer_s + max(
                _MIN_ATTEMPT_TIMEOUT_S,
                2 * self._latencies_s.get(method, 0.0),
                elapsed_s / 3,
            )
            start_s = time.monotonic()
            with self._lock:
                try:
                    return self._send_requests(method, requests, timeout_s)
                except grpc.RpcError as error:
                    # Time beyond timeout_s has passed while this process was frozen.
                    elapsed_s += min(time.monotonic() - start_s, timeout_s) + _RETRY_INTERVAL_S
                    self._handle_failure(error, elapsed_s)
            time.sleep(_RETRY_INTERVAL_S)

    def clear_quota_alarm(self, must_shrink: bool = False) -> None:
        """If etcd has exceeded its quota, shrink each member's database and allow writes again.

        The quota limits the file size, which a deletion and a compaction do not reduce. If
        must_shrink, the databases shrink without an alarm too.
        """
        try:
            with self._lock:
                stub = stubs.MaintenanceStub(self._channel)
                alarms = stub.Alarm(rpc.AlarmRequest(action="GET"), self._timeout_s).alarms
                member_ids = [alarm.memberID for alarm in alarms if alarm.alarm == rpc.NOSPACE]
                for endpoint in self._endpoints if member_ids or must_shrink else ():
                    self._defragment_member(endpoint)
                for member_id in member_ids:
                    request = rpc.AlarmRequest(
                        action="DEACTIVATE", memberID=member_id, alarm="NOSPACE"
                    )
                    stub.Alarm(request, self._timeout_s)
        except grpc.RpcError as error:
            raise LogUnavailableError(f"etcd quota alarm: {error.details()}") from error

    def _defragment_member(self, endpoint: str) -> None:
        """Skip a member that is down. It copies the database of a peer when it rejoins."""
        with self._open_route(endpoint) as channel:
            try:
                # A linearizable read waits until this member has applied the compaction.
                stubs.KVStub(channel).Range(rpc.RangeRequest(key=b"/"), self._timeout_s)
            except grpc.RpcError:
                return
            defragment = stubs.MaintenanceStub(channel).Defragment
            defragment(rpc.DefragmentRequest(), _DEFRAGMENT_TIMEOUT_S)

    @property
    def cluster_id(self) -> int:
        """The id of the cluster that has answered, or 0 before the first response."""
        return self._cluster_id

    def rotate_members(self) -> Iterator[None]:
        """Yield once per endpoint. Each further iteration sends requests to the next member."""
        first_index = self._endpoint_index
        yield
        for offset in range(1, len(self._endpoints)):
            with self._lock:
                self._channel.close()
                self._endpoint_index = (first_index + offset) % len(self._endpoints)
                self._connect_endpoint()
            yield

    def close(self) -> None:
        with self._lock:
            self._channel.close()

    def _open_route(self, endpoint: str) -> Any:
        routes = _list_routes(endpoint, self._credentials)
        return open_channel(*routes[min(self._route_index, len(routes) - 1)])

    def _connect_endpoint(self) -> None:
        self._channel = self._open_route(self._endpoints[self._endpoint_index])
        self._stub = stubs.KVStub(self._channel)

    def _send_requests(self, method: str, requests: Sequence[Any], timeout_s: float) -> list[Any]:
        start_s = time.monotonic()
        send = getattr(self._stub, method)
        futures = [send.future(request, timeout=timeout_s) for request in requests[:-1]]
        last_response = send(requests[-1], timeout=timeout_s)
        responses = [*(future.result() for future in futures), last_response]
        self._latencies_s[method] = time.monotonic() - start_s
        self._verify_no_rollback([response.header for response in responses])
        return responses

    def _verify_no_rollback(self, headers: Sequence[Any]) -> None:
        for header in headers:
            if self._cluster_id not in (0, header.cluster_id) or header.revision < self._revision:
                raise LogCorruptError(
                    f"etcd lost acknowledged writes: cluster {self._cluster_id:x} was at revision "
                    f"{self._revision}, but {self._endpoints[self._endpoint_index]} reports "
                    f"cluster {header.cluster_id:x} at revision {header.revision}"
                )
        self._cluster_id = headers[0].cluster_id
        self._revision = max(header.revision for header in headers)

    def _handle_failure(self, error: Any, elapsed_s: float) -> None:
        """Move to the next endpoint; raise LogUnavailableError if a retry is pointless."""
        endpoint = self._endpoints[self._endpoint_index]
        message = f"etcd at {endpoint}: {error.details()}"
        # A new connection avoids both a half-open socket and gRPC's reconnection backoff.
        self._channel.close()
        if not self._cluster_id:  # The route that has answered once serves every member.
            route_count = len(_list_routes(endpoint, self._credentials))
            self._route_index = (self._route_index + 1) % route_count
        if self._cluster_id or self._route_index == 0:
            self._endpoint_index = (self._endpoint_index + 1) % len(self._endpoints)
        self._connect_endpoint()
        if _QUOTA_MESSAGE in message:
            raise LogUnwritableError(
                f"{message}; delete old logs or raise its quota. `orbital-rebalancer free-etcd "
                f"{','.join(self._endpoints)}` lists the logs and allows writes again."
            )
        if error.code() in _PERMANENT_CODES:
            raise LogUnavailableError(message)
        if elapsed_s >= self._timeout_s:
            raise LogUnavailableError(f"no answer within {self._timeout_s:g} s; last {message}")

"""etcd's key-value service in memory, below the production EtcdLog."""

import bisect
from collections.abc import Callable, Iterator, Sequence
from types import SimpleNamespace
from typing import Any, NamedTuple

from orbital_rebalancer.storage.etcd_client import rpc

_HEADER = SimpleNamespace(revision=0)


class _KeyValue(NamedTuple):
    key: bytes
    value: bytes


class _RangeResponse(NamedTuple):
    kvs: list[_KeyValue]
    more: bool
    count: int  # type: ignore[assignment]  # Shadows tuple.count.
    header: SimpleNamespace = _HEADER


class MemoryEtcd:
    """A linearizable store. on_change gets the keys that a request has changed."""

    def __init__(self, on_change: Callable[[list[bytes]], None]) -> None:
        self._on_change = on_change
        self._keys: list[bytes] = []
        self._items: dict[bytes, _KeyValue] = {}
        self._changed_keys: list[bytes] = []

    def erase_data(self) -> None:
        self._keys.clear()
        self._items.clear()

    def execute_request(self, method: str, request: Any) -> Any:
        if method == "Range":
            return self._read_range(request)
        response = SimpleNamespace(header=_HEADER)
        if method == "Txn":
            response.succeeded = all(map(self._evaluate_condition, request.compare))
            operations = request.success if response.succeeded else request.failure
            response.responses = list(map(self._execute_operation, operations))
        elif method != "Compact":
            {"Put": self._put_key, "DeleteRange": self._delete_range}[method](request)
        changed_keys, self._changed_keys = self._changed_keys, []
        if changed_keys:
            self._on_change(changed_keys)
        return response

    def _find_range(self, request: Any) -> slice:
        key = request.key
        first = bisect.bisect_left(self._keys, key)
        return slice(first, bisect.bisect_left(self._keys, request.range_end or key + b"\0", first))

    def _read_range(self, request: Any) -> _RangeResponse:
        keys = self._keys[self._find_range(request)]
        limit = request.limit or len(keys)
        items = list(map(self._items.__getitem__, keys[:limit]))
        return _RangeResponse(items, len(keys) > limit, len(keys))

    def _put_key(self, request: Any) -> None:
        item = _KeyValue(request.key, request.value)
        if item.key not in self._items:
            bisect.insort(self._keys, item.key)
        if self._items.get(item.key) != item:
            self._items[item.key] = item
            self._changed_keys.append(item.key)

    def _delete_range(self, request: Any) -> None:
        for key in self._keys[(indices := self._find_range(request))]:
            self._changed_keys.append(self._items.pop(key).key)
        del self._keys[indices]

    def _evaluate_condition(self, condition: Any) -> bool:
        item = self._items.get(condition.key)
        if condition.target == rpc.Compare.VALUE:
            assert condition.result == rpc.Compare.EQUAL, f"unsupported comparison {condition}"
            return item is not None and item.value == condition.value
        assert (condition.target, condition.version) == (rpc.Compare.VERSION, 0), condition
        return bool((item is None) == (condition.result == rpc.Compare.EQUAL))

    def _execute_operation(self, operation: Any) -> SimpleNamespace | None:
        kind = operation.WhichOneof("request")
        if kind == "request_range":
            return SimpleNamespace(response_range=self._read_range(operation.request_range))
        write = self._put_key if kind == "request_put" else self._delete_range
        write(getattr(operation, kind))
        return None


class MemoryEtcdClient:
    """Replaces EtcdClient. call sends one request."""

    def __init__(self, call: Callable[[str, Any], Any]) -> None:
        self.call = call

    def call_concurrently(self, method: str, requests: Sequence[Any]) -> list[Any]:
        return [self.call(method, request) for request in requests]

    def rotate_members(self) -> Iterator[None]:
        yield from (None, None, None)

    def clear_quota_alarm(self) -> None:
        pass

    def close(self) -> None:
        pass

"""Keeps the other hosts' inventories for a reopened job that ends before its next plan."""

import msgspec

from orbital_rebalancer.base.files import publish_file
from orbital_rebalancer.records.codec import encode
from orbital_rebalancer.records.log import Plan, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.log_guard import read_stored_payloads


def _count_plans(directory: RunDirectory) -> int:
    records = map(decode_log_record, read_stored_payloads(directory))
    return sum(isinstance(record, Plan) for record in records)


def save_finished_inventories(directory: RunDirectory, host_count: int) -> None:
    """Call this on host 0, while it has the summary and the log of the finished job."""
    paths = {index: directory.get_inventory_path(index) for index in range(1, host_count)}
    if contents := {index: path.read_bytes() for index, path in paths.items() if path.exists()}:
        publish_file(directory.finished_inventories, [encode((_count_plans(directory), contents))])


def restore_finished_inventories(directory: RunDirectory) -> None:
    """Restore the inventory of each host that has sent no newer one, unless a plan has followed."""
    if not directory.finished_inventories.exists():
        return
    data = directory.finished_inventories.read_bytes()
    plan_count, contents = msgspec.msgpack.decode(data, type=tuple[int, dict[int, bytes]])
    if plan_count == _count_plans(directory):
        for host_index, content in contents.items():
            if not (path := directory.get_inventory_path(host_index)).exists():
                publish_file(path, [content])

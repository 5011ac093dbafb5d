"""Finds the intact tiles in a segment by their bytes, without any index or checksum."""

from orbital_rebalancer.execution.job import Job
from orbital_rebalancer.records.references import REFERENCE_BYTES
from orbital_rebalancer.records.store import get_segment_name


class TileLocator:
    def __init__(self, job: Job, initial_segments: list[bytes]) -> None:
        self._record_byte_count = job.dataset.spec.record_byte_count
        records = job.archive.render_records(0, job.class_offsets[-1])
        self._tile_ids = {record.tobytes(): tile_id for tile_id, record in enumerate(records)}
        for satellite, segment in enumerate(initial_segments):
            for index, tile_id in enumerate(job.archive.list_tiles(satellite).tolist()):
                position = index * REFERENCE_BYTES
                self._tile_ids[segment[position : position + REFERENCE_BYTES]] = tile_id

    def locate_tiles(self, name: str, data: bytes) -> list[tuple[int, int]]:
        """Return (tile id, byte position) of each intact reference or record in the file name."""
        size = REFERENCE_BYTES if name == get_segment_name(0) else self._record_byte_count
        return [
            (self._tile_ids[row], position)
            for position in range(0, len(data), size)
            if (row := data[position : position + size]) in self._tile_ids
        ]

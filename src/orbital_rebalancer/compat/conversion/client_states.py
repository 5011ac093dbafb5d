"""Up to format version 7, each client state was a file: a CRC-32 (u32), and then safetensors."""

import zlib

from orbital_rebalancer.base.files import replace_file, sync_path
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.store import CLIENT_STATE_PREFIX
from orbital_rebalancer.records.tensor_files import decode_tensors
from orbital_rebalancer.storage.client_state import LOG_NAME, encode_record

_FILE_PATTERN = CLIENT_STATE_PREFIX + "[0-9]" * 9
"""The digits are the model version."""


def convert_client_states(directory: RunDirectory) -> None:
    """Replace each satellite's intact states by a log, unless a conversion has written it."""
    for store in directory.satellites.glob("*/"):
        if not (paths := sorted(store.glob(_FILE_PATTERN))):
            continue
        if not (store / LOG_NAME).exists():
            with replace_file(store / LOG_NAME) as log_path, log_path.open("wb") as log:
                for path in paths:
                    data, version = path.read_bytes(), path.name.removeprefix(CLIENT_STATE_PREFIX)
                    if data[4:] and data[:4] == zlib.crc32(data[4:]).to_bytes(4, "little"):
                        log.write(encode_record(int(version), decode_tensors(data[4:])))
            sync_path(store)
        for path in paths:
            path.unlink()

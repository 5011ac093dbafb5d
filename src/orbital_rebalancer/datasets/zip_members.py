"""Refuses the members of a zip file that Python's zipfile cannot read."""

import zipfile
from collections.abc import Iterable
from pathlib import Path

from orbital_rebalancer.base.errors import InputError

_READABLE_METHODS = (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED, zipfile.ZIP_BZIP2, zipfile.ZIP_LZMA)
_METHOD_NAMES = {9: "Deflate64", 93: "Zstandard", 95: "XZ", 98: "PPMd"}
_ENCRYPTED_FLAG = 0x1


def require_readable_members(source: Path, members: Iterable[zipfile.ZipInfo]) -> None:
    """Raise InputError for the first member that is encrypted, or has an unknown compression."""
    for member in members:
        method = member.compress_type
        if member.flag_bits & _ENCRYPTED_FLAG:
            cause = "is encrypted"
        elif method not in _READABLE_METHODS:
            cause = f"is compressed with {_METHOD_NAMES.get(method, f'method {method}')}"
        else:
            continue
        raise InputError(
            f"{source}: {member.filename} {cause}, which is not supported. Unpack the archive, "
            "for example with `7z x`, and use the directory or a plain zip of it."
        )

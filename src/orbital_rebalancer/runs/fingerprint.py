"""A hash of everything that defines a run, equal on every machine and in every directory."""

import hashlib
import importlib.metadata
import importlib.util
from contextlib import suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_128

from orbital_rebalancer.scenario.imports import is_import_path
from orbital_rebalancer.scenario.keys import get_keys, get_values
from orbital_rebalancer.scenario.loader import IMPORT_KEYS
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import get_input_paths, validate_files

PACKAGE_VERSION = importlib.metadata.version("orbital-rebalancer")


def compute_fingerprint(scenario: Scenario, file_hashes: dict[str, str]) -> str:
    """Hash the settings, with input files and the user's modules represented by their content.

    file_hashes caches the content hashes between calls.
    """
    validate_files(scenario)
    keys = get_keys()
    values = {
        name: value
        for name, value in get_values(scenario).items()
        if value != keys[name].default and name != "import_directories"
    }
    paths = get_input_paths(scenario)
    for name in IMPORT_KEYS:
        if is_import_path(values.get(name, "")):
            with suppress(ImportError, ValueError):  # The run reports a module that is absent.
                spec = importlib.util.find_spec(values[name].partition(":")[0])
                if spec is not None and spec.has_location and spec.origin:
                    paths[f"{name} module"] = spec.origin
    for name, path in paths.items():
        if path not in file_hashes:
            file_hashes[path] = _hash_content(Path(path))
        values[name] = file_hashes[path]
    content = msgspec.json.encode([PACKAGE_VERSION, values], order="sorted")
    return xxh3_128(content).hexdigest()[:16]


def _hash_content(path: Path) -> str:
    digest = xxh3_128()
    for file_path in sorted(path.rglob("*")) if path.is_dir() else [path]:
        if file_path.is_file():
            digest.update(bytes(file_path.relative_to(path)))
            with file_path.open("rb") as file:
                digest.update(hashlib.file_digest(file, "sha256").digest())
    return digest.hexdigest()

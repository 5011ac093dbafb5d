"""Hashes of everything that defines a run, equal on every machine and in every directory."""

import ast
import codecs
import hashlib
import importlib.metadata
import io
import os
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_128, xxh3_128_hexdigest

from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.sources import list_directory, list_source_files
from orbital_rebalancer.jobs.snapshot.libraries import PACKAGE_DIRECTORY
from orbital_rebalancer.jobs.snapshot.originals import describe_declared_path
from orbital_rebalancer.jobs.snapshot.user_code import (
    find_user_code,
    list_root_modules,
    parse_module,
)
from orbital_rebalancer.jobs.table_comments import remove_comments
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import get_input_paths, validate_files
from orbital_rebalancer.training.models.weight_signatures import WeightSignatures

NUMERIC_LIBRARIES = ("numpy", "ortools", "scipy", "sgp4")
"""The dependencies whose versions can change a result."""


class JobDescription(msgspec.Struct, frozen=True):
    """What the user controls of a run. It holds no path."""

    settings: dict[str, Any] = {}
    """Every key, with a placeholder for the path of an input."""
    input_hashes: dict[str, str] = {}
    """By key."""
    module_hashes: dict[str, str] = {}
    library_versions: dict[str, str] = {}
    """Of the distributions that the modules import."""
    weight_signatures: WeightSignatures | None = None
    """Of a user's model in a launched run. Before format version 4, runs had none."""
    loaded_module_hashes: dict[str, str] = {}
    """Of the user's modules that a launch has loaded, although no import statement names them."""


def hash_value(value: Any) -> str:
    return xxh3_128_hexdigest(msgspec.json.encode(value, order="sorted"))[:16]


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()[:32]


def hash_product_code() -> str:
    """Hash this package's source and data files, and the versions of NUMERIC_LIBRARIES."""
    hashes = {
        str(path.relative_to(PACKAGE_DIRECTORY)): hash_file(path)
        for path in PACKAGE_DIRECTORY.rglob("[!.]*")
        if path.suffix in (".py", ".json", ".toml")
    }
    return hash_value([hashes, list(map(importlib.metadata.version, NUMERIC_LIBRARIES))])


def describe_settings(scenario: Scenario) -> dict[str, Any]:
    """Return the value of every key as JSON stores it, without the paths."""
    values = get_values(scenario) | dict.fromkeys(get_input_paths(scenario), "FILE")
    del values["import_directories"], values["input_files"]
    return msgspec.json.decode(msgspec.json.encode(values), type=dict[str, Any])


class Fingerprinter:
    """Reads each file once, however many scenarios name it."""

    def __init__(self) -> None:
        self._input_hashes: dict[tuple[str, str], str] = {}
        self._code_descriptions: dict[tuple[str, ...], tuple[dict[str, str], dict[str, str]]] = {}

    @cached_property
    def product_hash(self) -> str:
        return hash_product_code()

    def compute_fingerprint(self, scenario: Scenario) -> str:
        """Hash the scenario's description and the product's code."""
        return hash_value([self.describe_job(scenario), self.product_hash])

    def describe_job(self, scenario: Scenario, dataset: Dataset | None = None) -> JobDescription:
        """A loaded dataset is hashed in place of the files of data.source."""
        validate_files(scenario)
        paths, input_hashes = get_input_paths(scenario), {}
        if dataset is not None:
            paths.pop("data.source", None)
            input_hashes["data.source"] = hash_dataset(dataset)
        for key, path in paths.items():
            if (key, path) not in self._input_hashes:
                is_tree = key == "data.source" and os.path.isdir(path)
                self._input_hashes[key, path] = (
                    _hash_source_files(Path(path)) if is_tree else _hash_input(key, Path(path))
                )
            input_hashes[key] = self._input_hashes[key, path]
        for index, path in enumerate(scenario.input_files):
            if ("input_files", path) not in self._input_hashes:
                file_names = describe_declared_path(path).file_names
                self._input_hashes["input_files", path] = hash_value(file_names)
            input_hashes[f"input_files.{index}"] = self._input_hashes["input_files", path]
        roots = (*list_root_modules(scenario), *scenario.import_directories)
        if roots not in self._code_descriptions:
            self._code_descriptions[roots] = describe_user_code(scenario)
        code_description = self._code_descriptions[roots]
        return JobDescription(describe_settings(scenario), input_hashes, *code_description)


def describe_user_code(scenario: Scenario) -> tuple[dict[str, str], dict[str, str]]:
    code = find_user_code(scenario)
    module_hashes = {name: hash_module(path) for name, path in code.module_paths.items()}
    distributions = importlib.metadata.packages_distributions() if code.library_names else {}
    return module_hashes, {
        distribution: importlib.metadata.version(distribution)
        for name in code.library_names
        for distribution in distributions.get(name, ())
    }


def hash_module(source: Path | bytes) -> str:
    """Hash the code without its comments and layout, unless it is nested too deeply for that."""
    content = source.read_bytes() if isinstance(source, Path) else source
    with suppress(RecursionError):
        if tree := parse_module(content):
            return hash_value(ast.unparse(tree))
    return hashlib.sha256(content).hexdigest()[:32]


def hash_dataset(dataset: Dataset) -> str:
    digest = xxh3_128(ascii(dataset.spec.class_names).encode())
    arrays = [dataset.training_images, dataset.training_labels]
    for split in (dataset.validation, dataset.test):
        arrays += [split.tiles, split.labels]
    for array in arrays:
        digest.update(np.ascontiguousarray(array).data)
    return digest.hexdigest()


def _hash_source_files(root: Path) -> str:
    """A directory without files, such as the parent of a grid's output, changes no run."""
    return hash_value([(ascii(name), hash_file(root / name)) for name in list_source_files(root)])


def has_input_hash(key: str, path: Path, expected: str) -> bool:
    """Whether the input of key has the hash expected. Before format version 4, comments counted."""
    return any(_hash_input(key, path, has_comments) == expected for has_comments in (False, True))


def _hash_input(key: str, path: Path, has_comments: bool = False) -> str:
    digest = xxh3_128()
    if path.is_dir():
        for name in list_directory(path):
            content_hash = hash_file(path / name) if (path / name).is_file() else ""
            digest.update(os.fsencode(f"{name}\0{content_hash}"))
    elif key in ("data.source", "data.landcover", "training.initial_model"):
        return hash_file(path)
    else:  # Text, in which no reader gives a meaning to blank lines or to the line ending.
        data = path.read_bytes()
        with io.BytesIO(data if has_comments else remove_comments(key, path, data)) as lines:
            for line in lines:
                if not line.isspace():
                    digest.update(line.removeprefix(codecs.BOM_UTF8).rstrip(b"\r\n") + b"\n")
    return digest.hexdigest()

"""Checks the stored tensors: that they exist (P2), the update's sum (P3) and the server's step."""

from collections.abc import Callable

import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.records.log import ModelVersion
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.tensor_files import (
    FROZEN_RANGES_NAME,
    NamedTensors,
    TensorFiles,
    convert_tensors_to_update,
    decode_tensors,
    is_intact,
    list_retained_files,
)
from orbital_rebalancer.records.tiles import compute_splitmix64
from orbital_rebalancer.records.updates import PackedUpdate

FileReader = Callable[[str], bytes | None]
"""Returns the content of a tensor file by name, or None if it is absent."""

FIXED_POINT_SCALE = 2.0**24
BUFFER_UNIT = 2**10
"""The unit of a buffer's change in an update."""


def _unpack_vector(update: PackedUpdate) -> IntArray:
    count, width = update.value_count, update.value_bits + (update.term_count - 1).bit_length()
    values, offset = np.zeros(count, np.int64), 0
    for shift in range(0, width - 7, 8):
        values += update.packed[offset : offset + count].astype(np.int64) << shift
        offset += count
    for shift in range(width - width % 8, width):
        values += np.unpackbits(update.packed[offset:], count=count).astype(np.int64) << shift
        offset += -(-count // 8)
    return np.concatenate([update.exact, values])


def _is_plain_momentum(recipe: Recipe) -> bool:
    """Whether the server's step is momentum on the fixed-point mean, and nothing else."""
    return (
        recipe.algorithm in ("fedavg", "fedavgm", "fedprox")
        and (recipe.update_bits, recipe.server_learning_rate) == (64, 1.0)
        and not (recipe.has_recovery or recipe.weight_decay)
    )


class ModelCheck:
    """Checks each version as far as its files are still stored."""

    def __init__(self, initial: TensorFiles, read_file: FileReader, findings: Findings) -> None:
        self._versions = [initial]
        self._read_file = read_file
        self._findings = findings
        self.has_whitening_round = False
        """Whether version 1 took no step. StepCheck rejects that for a pretrained model."""

    def add_version(self, epoch: int, model: ModelVersion, recipe: Recipe) -> None:
        previous, files, rows = self._versions[-1], model.files, model.contributions
        self._versions[-1] = TensorFiles(previous.model, previous.state)
        self._versions.append(files)
        if not (tensors := files.inline_update or self.load_tensors(files.update)):
            return
        vector = _unpack_vector(convert_tensors_to_update(tensors))
        keys = compute_splitmix64(np.arange(len(vector), dtype=np.uint64)) | np.uint64(1)
        if int(vector.view(np.uint64) @ keys) != int(rows["checksum"].sum()):
            self._findings.add_violation(
                "update-sum-mismatch",
                f"epoch {epoch}: the stored update is not the sum of its {len(rows)} contributions",
            )
        if not _is_plain_momentum(recipe):
            return
        before, after = (
            version.inline_state or self.load_tensors(version.state)
            for version in (previous, files)
        )
        if (
            model.version == 1
            and recipe.initial_scale
            and f"{recipe.algorithm}/step_count" not in after
        ):
            self.has_whitening_round = bool(after)
            return  # The whitening round takes no step.
        mean = vector / (FIXED_POINT_SCALE * max(int(rows["sample_count"].sum()), 1))
        frozen_ranges = tensors.get(FROZEN_RANGES_NAME, np.empty((0, 2), np.int64))
        if int(before.get("stage", [0])[0]) != recipe.stage.uncropped:
            return  # The step starts from a converted state. StepCheck follows its digests.
        if before and after and not _is_momentum_step(recipe, before, after, mean, frozen_ranges):
            self._findings.add_violation(
                "wrong-server-step",
                f"epoch {epoch}: version {model.version} does not follow from its update",
            )

    def list_lost_files(self) -> list[str]:
        """Return the files that must be stored, and are absent or damaged."""
        names = list_retained_files(self._versions)
        return [name for name in names if not is_intact(name, self._read_file(name) or b"")]

    def load_newest_update(self) -> NamedTensors:
        return self.load_tensors(self._versions[-1].update)

    def load_tensors(self, name: str) -> NamedTensors:
        """Return no tensors if the file is absent or damaged."""
        data = self._read_file(name) if name else None
        return decode_tensors(data) if data and is_intact(name, data) else {}


def _is_momentum_step(
    recipe: Recipe,
    before: NamedTensors,
    after: NamedTensors,
    mean: np.typing.NDArray[np.float64],
    frozen_ranges: IntArray,
) -> bool:
    name, parameters = f"{recipe.algorithm}/momentum", before["parameters"]
    is_encoded = np.ones(len(parameters), bool)
    for offset, size in frozen_ranges:
        is_encoded[offset : offset + size] = False
    if len(mean) < (encoded_count := int(is_encoded.sum())):
        return False
    change = np.zeros(len(parameters), np.float32)
    change[is_encoded] = mean[:encoded_count]
    previous_momentum = before.get(name, np.float32(0))
    step = change + np.float32(recipe.server_momentum) * previous_momentum
    momentum = after.get(name, step)
    # A buffer's momentum stays 0. That of a weight stays 0 only if its change is 0, in any unit.
    is_buffer = (momentum == 0) & (previous_momentum == 0)
    expected = parameters + np.where(is_buffer, BUFFER_UNIT * change, step)
    is_momentum_kept = (momentum == step) | is_buffer
    return bool(is_momentum_kept.all() and np.array_equal(after["parameters"], expected))

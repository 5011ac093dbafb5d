"""Counts the matrix products and convolutions of a forward pass, and those of its backward pass.

FlopCounterMode supplies the formulas. It cannot be used directly: the backward pass must not run
before a fork, it has no formula for the CPU's attention and LSTM kernels, and it counts the weight
gradient of a grouped convolution once for each group (journal/bugs/stage-charge-omits-layers.md).
"""

import sys
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cache
from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.flop_counter import FlopCounterMode, sdpa_flop_count

aten = torch.ops.aten
UNCOUNTED_PREFIXES = ("_fft", "_cdist", "_pdist", "_euclidean", "_trilinear", "_linalg", "_sparse")
"""Of the aten operators that have no formula, and many operations for each element."""
FIRST_FACTOR_INDICES = dict.fromkeys((aten.addmm, aten.addbmm, aten.addmv, aten.baddbmm), 1)
"""The index of the first of an operator's two factors in its arguments, if that is not 0."""


@cache
def _get_formulas() -> dict[Any, Callable[..., int]]:
    def count_attention(query: Any, key: Any, value: Any, *_: object, **__: object) -> int:
        key, value = ((*query[:2], *shape[2:]) for shape in (key, value))  # Heads may share them.
        return int(sdpa_flop_count(query, key, value))  # type: ignore[no-untyped-call]

    formulas = {
        aten._scaled_dot_product_flash_attention_for_cpu: count_attention,
        aten.mkldnn_rnn_layer: lambda inputs, input_weight, hidden_weight, *_, **__: (
            2 * inputs[:-1].numel() * (input_weight.numel() + hidden_weight.numel())
        ),
        aten.mv: lambda matrix, *_, **__: 2 * matrix.numel(),
        aten.addmv: lambda _, matrix, *__, **___: 2 * matrix.numel(),
        aten.addbmm: lambda _, left, right, **__: 2 * left.numel() * right[-1],
    }
    return dict(FlopCounterMode(display=False, custom_mapping=formulas).flop_registry)


class OperationCounter(TorchDispatchMode):
    """Sees every operator inside its block. Tensors are identified by their data_ptr."""

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.forward_flops = self.backward_flops = 0
        self.has_uncounted_operator = False
        self.has_unrecorded_product = False
        """Whether a factor required a gradient while autograd was disabled."""
        self.read_counts: Counter[int] = Counter()
        self._product_count = 0
        self._factor_indices: dict[int, int] = {}
        self._read_indices: dict[int, int] = {}
        """Both have the number of products before a tensor's first use: as a factor, and at all."""

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        """The default imports the compiler, which takes seconds."""
        return False

    def __exit__(self, error_type: Any, error: Any, traceback: Any) -> None:
        """torch.cond fails inside the block, and leaves a compiler cache that fails outside too."""
        super().__exit__(error_type, error, traceback)  # type: ignore[no-untyped-call]
        if error_type and "torch._dynamo" in sys.modules:
            torch.compiler.reset()

    def __torch_dispatch__(
        self, function: Any, types: Any, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        result, operator = function(*args, **(kwargs or {})), function.overloadpacket
        addresses = _list_addresses([*args, *(kwargs or {}).values()])
        self.read_counts.update(addresses)
        for address in addresses:
            self._read_indices.setdefault(address, self._product_count)
        if formula := _get_formulas().get(operator):
            first_index = FIRST_FACTOR_INDICES.get(operator, 0)
            factors = args[first_index : first_index + 2]
            self._add_product(formula(*args, **(kwargs or {}), out_val=result), factors)
        elif function.namespace not in ("aten", "prim", "profiler"):
            self.has_uncounted_operator = True
        else:
            self.has_uncounted_operator |= operator.__name__.startswith(UNCOUNTED_PREFIXES)
        return result

    def _add_product(self, flops: int, factors: Sequence[torch.Tensor]) -> None:
        """The gradient of each factor takes as many operations as the product."""
        gradient_count = sum(factor.requires_grad for factor in factors)
        self.forward_flops += flops
        if torch.is_grad_enabled():
            self.backward_flops += gradient_count * flops
        else:
            self.has_unrecorded_product |= gradient_count > 0
        for address in _list_addresses(factors):
            self._factor_indices.setdefault(address, self._product_count)
        self._product_count += 1

    def get_order_key(self, tensor: torch.Tensor) -> tuple[int, bool] | None:
        """Return a key that sorts weights by their use, or None if no operator has read tensor.

        A weight that is no factor, such as an embedding, never precedes the first product's weight,
        and never follows the last one's unless it is read later.
        """
        if (index := self._factor_indices.get(address := tensor.data_ptr())) is not None:
            return index, index > 0
        index = self._read_indices.get(address)
        return None if index is None else (index, index == 0)


def _list_addresses(arguments: Sequence[Any]) -> list[int]:
    items = (each if isinstance(each, list | tuple) else [each] for each in arguments)
    tensors = (value for item in items for value in item if isinstance(value, torch.Tensor))
    return [tensor.data_ptr() for tensor in tensors if tensor.layout is torch.strided]

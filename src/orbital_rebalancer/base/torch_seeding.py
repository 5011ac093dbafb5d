"""Seeds PyTorch's global generator without importing PyTorch, which takes seconds."""

import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec
from types import ModuleType

TORCH_IMPORT_SEED = int.from_bytes(b"import")
"""With a small seed, an import would repeat the draws of the factory's probes."""


class _TorchSeeder(MetaPathFinder):
    """Seeds PyTorch as soon as it is imported, before the importing module can draw from it."""

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name != "torch":
            return None
        specs = (
            finder.find_spec(name, path)
            for finder in sys.meta_path
            if not isinstance(finder, _TorchSeeder)
        )
        if (spec := next(filter(None, specs), None)) and spec.loader:
            execute_module = spec.loader.exec_module

            def execute_and_seed(module: ModuleType) -> None:
                execute_module(module)
                module.default_generator.manual_seed(TORCH_IMPORT_SEED)

            setattr(spec.loader, "exec_module", execute_and_seed)  # noqa: B010
        return spec


@contextmanager
def seed_torch() -> Iterator[None]:
    """Seed PyTorch now, or as soon as the block imports it."""
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(TORCH_IMPORT_SEED)
    sys.meta_path.insert(0, seeder := _TorchSeeder())
    try:
        yield
    finally:
        sys.meta_path.remove(seeder)

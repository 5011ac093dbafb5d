"""The values that a user's module draws on import are equal in every process."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.processes

pytest.importorskip("torch")

SCRIPT = """
from orbital_rebalancer.training.global_random import import_seeded_object
print(import_seeded_object("plugin:VALUES", "planner.policy"))
"""


def test_draws_do_not_depend_on_who_imports_pytorch_first(tmp_path):
    (tmp_path / "plugin.py").write_text("import torch\nVALUES = torch.randn(4).tolist()\n")
    first, second = (
        subprocess.check_output([sys.executable, "-c", prefix + SCRIPT], cwd=tmp_path)
        for prefix in ("", "import torch")
    )
    assert first == second

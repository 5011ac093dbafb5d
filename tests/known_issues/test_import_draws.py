"""Open bug: PyTorch's draws on import are seeded only if PyTorch was imported before."""

import subprocess
import sys

from known_issues.support import mark_known_issue

SCRIPT = """
from orbital_rebalancer.training.global_random import import_seeded_object
print(import_seeded_object("plugin:VALUES", "planner.policy"))
"""


@mark_known_issue("the module itself imports PyTorch, after the generators were seeded")
def test_draws_on_import_are_equal_in_every_process(tmp_path):
    (tmp_path / "plugin.py").write_text("import torch\nVALUES = torch.randn(4).tolist()\n")
    command = [sys.executable, "-c", SCRIPT]
    first, second = (subprocess.check_output(command, cwd=tmp_path) for _ in range(2))
    assert first == second

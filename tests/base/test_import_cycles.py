"""The contract with which `make lint` forbids import cycles."""

import grimp
import pytest
from support.import_contracts import AcyclicModulesContract


@pytest.mark.parametrize("has_cycle", [False, True])
def test_contract_is_broken_only_by_a_cycle(has_cycle):
    graph = grimp.ImportGraph()
    for importer, imported in ["ab", "bc", "ca" if has_cycle else "ac"]:
        graph.add_import(importer=f"package.{importer}", imported=f"package.{imported}")
    check = AcyclicModulesContract("cycles", {}, {}).check(graph, verbose=False)
    assert check.kept != has_cycle

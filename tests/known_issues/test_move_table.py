import numpy as np
from known_issues.support import mark_known_issue
from planning.scheduling_worlds import build_table_world, connect_pairs, run_epochs


@mark_known_issue("the first leader counts on the table's classes, whatever the contact can carry")
def test_move_table_over_a_contact_without_capacity_does_not_draw_the_leader(tmp_path):
    contacts = connect_pairs([(6, 0), (6, 2), (6, 4), (0, 1), (2, 3), (4, 5)])
    contacts += connect_pairs([(3, 4)], 400, 410, rate_bps=1000)
    path = tmp_path / "moves.csv"
    overrides = {"training.aggregator": "orbit", "planner.policy": f"table:{path}"}
    scenario, world = build_table_world(6, contacts, overrides | {"training.horizon_s": 800})
    names = world.node_names
    path.write_text(f"source,target,class,tile_count\n{names[4]},{names[3]},class1,9")
    _, snapshots = run_epochs(scenario, world, 500 * np.eye(2, dtype=int)[[0, 1, 0, 0, 1, 1]], 5)
    assert snapshots[-1].leader in (0, 1)

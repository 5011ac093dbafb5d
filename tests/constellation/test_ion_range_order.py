"""An ION export keeps each light time if only one direction's contact starts a second later."""

import json

from orbital_rebalancer.constellation.export import export_contacts


def test_delayed_contact_keeps_the_opposite_light_time(create_world, write_file, tmp_path):
    keys = ("source", "dest", "startTime", "endTime", "rateBitsPerSec", "owlt")
    rows = [(9, 1, 0, 90, 800, 0), (1, 2, 10, 20, 1600, 2)]
    rows += [(1, 2, 20, 30, 800, 1), (2, 1, 20, 40, 800, 1)]
    text = json.dumps({"contacts": [dict(zip(keys, row, strict=True)) for row in rows]})
    overrides = {"ground.nodes": ["9"], "constellation.period_s": 5700}
    world = create_world(overrides, contacts=write_file("plan.json", text))
    export_contacts(world, path := tmp_path / "plan.ionrc", None, 100)
    actual = create_world(overrides, contacts=path).contacts.rows
    assert actual["light_s"].tolist() == world.contacts.rows["light_s"].tolist()

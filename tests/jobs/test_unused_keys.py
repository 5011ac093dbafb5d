import pytest

import orbital_rebalancer as orbital
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.unused_keys import require_used_keys
from orbital_rebalancer.scenario.loader import load_scenario

CONTACT_HEADER = "source,target,start_s,end_s,rate_bps\n"


@pytest.fixture(autouse=True)
def write_tables(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "walker.csv").write_text(CONTACT_HEADER + "sat0,gs0,0,900,1e9\nsat1,gs0,0,9,1\n")
    (tmp_path / "named.csv").write_text(CONTACT_HEADER + "dove,gs0,0,900,1e9\n")
    (tmp_path / "power.csv").write_text("satellite,idle_w,compute_w\nsat0,1,9\nsat1,2,\n")
    (tmp_path / "speed.csv").write_text("satellite,tiles_per_s\ndove,500\n")


@pytest.mark.parametrize(
    ("assignment", "unused_settings", "used_settings"),
    [
        ("links.setup_s=5", "constellation.contacts=walker.csv", ""),
        ("ground.uplink_rate_bps=5", "constellation.contacts=walker.csv", ""),
        ("links.terminal_count=3", "links.pattern=rings", ""),
        ("links.cross_plane_share=1", "", "links.pattern=rings"),
        ("training.solve_head=false", "", "training.preinstalled=true"),
        (
            "training.tie_updates=false",
            "training.preinstalled=true training.algorithm=shampoo",
            "training.preinstalled=true",
        ),
        ("links.max_rate_bps=5e9", "links.terminal_count=0", ""),
        ("constellation.planes=2", "constellation.elements=a.tle", ""),
        (
            "constellation.altitude_km=900",
            "constellation.contacts=named.csv",
            "constellation.contacts=walker.csv",
        ),
        (
            "energy.idle_w=3",
            "constellation.overrides=power.csv constellation.contacts=walker.csv",
            "constellation.overrides=power.csv",
        ),
        (
            "training.tiles_per_s=5",
            "constellation.overrides=speed.csv constellation.contacts=named.csv "
            "training.aggregator=auto",
            "constellation.contacts=named.csv training.aggregator=auto",
        ),
        ("training.gradient_clip=1", "training.algorithm=local_muon", "training.algorithm=fedavg"),
        ("constellation.phasing=0", "constellation.planes=1", ""),
        ("data.skew=iid", "data.label_counts=a.csv", ""),
        ("training.min_participation=1", "planner.policy=downlink ground.tiles_per_s=9", ""),
        ("data.alpha=2", "", "data.skew=dirichlet"),
        ("training.proximal_weight=1", "", "training.algorithm=fedprox"),
        ("training.learning_rate=1", "training.algorithm=kfac", "training.algorithm=fedavg"),
        ("faults.random_max_duration_s=5", "", "faults.random_per_epoch=1"),
    ],
)
def test_a_key_must_affect_at_least_one_scenario(assignment, unused_settings, used_settings):
    key = assignment.partition("=")[0]
    unused, used = (
        load_scenario(None, [assignment, *text.split()])
        for text in (unused_settings, used_settings)
    )
    require_used_keys([key], [unused, used, unused])
    with pytest.raises(InputError, match=f"{key} has no effect"):
        require_used_keys([key], [unused, unused])


def test_speed_of_the_codecs_can_be_set_under_a_leader_on_the_ground():
    overrides = {"training.aggregator": "ground", "training.flops": 1e9}
    assert orbital.load_scenario(overrides=overrides).training.flops == 1e9


def test_the_python_api_refuses_an_override_without_effect():
    with pytest.raises(InputError, match=r"data\.alpha has no effect"):
        orbital.load_scenario(overrides={"data": {"alpha": 2}})
    with pytest.raises(InputError, match=r"data\.alpha has no effect"):
        orbital.apply_overrides(orbital.load_scenario(), ["data.alpha=2"])
    scenario = orbital.load_scenario(overrides={"data.skew": "dirichlet"})
    assert orbital.apply_overrides(scenario, ["data.alpha=2"]).data.alpha == 2


def test_unused_keys_of_a_file_get_a_notice():
    assert not any("no effect" in notice for notice in load_inputs(load_scenario()).notices)
    notices = load_inputs(load_scenario(None, ["constellation.contacts=walker.csv"])).notices
    assert notices[-1].endswith("its rate: links.max_range_km, ground.uplink_rate_bps.")

import sys
from datetime import UTC, datetime

import msgspec
import numpy as np
import pytest
from support.paths import REPOSITORY_ROOT

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.imports import import_object
from orbital_rebalancer.scenario.keys import get_keys, get_values
from orbital_rebalancer.scenario.loader import (
    apply_overrides,
    format_scenario,
    load_scenario,
)
from orbital_rebalancer.scenario.reference import format_reference, format_template
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.validation import validate_files

LAB_PATH = REPOSITORY_ROOT / "examples" / "lab.toml"


def write_scenario(directory, text):
    directory.mkdir(exist_ok=True)
    path = directory / "scenario.toml"
    path.write_text(text, encoding="utf-8")
    return path


def test_defaults_equal_the_reference_scenario():
    lab, defaults = get_values(load_scenario(LAB_PATH)), get_values(Scenario())
    assert {name for name in lab if lab[name] != defaults[name]} == {
        "data.source",
        "import_directories",
        "links.max_contact_s",
    }


def test_every_variant_of_the_reference_scenario_is_valid():
    scenario = load_scenario(LAB_PATH)
    for name in scenario.variants:
        assert load_scenario(LAB_PATH, variants=[name]) != scenario


def test_resolved_scenario_loads_back_equal_from_another_directory(tmp_path):
    scenario = load_scenario(
        LAB_PATH,
        ["constellation.start_time=2027-04-01", "data.bands=[3, 2, 1]", "planner.policy=table:m"],
    )
    assert load_scenario(write_scenario(tmp_path, format_scenario(scenario))) == scenario


@pytest.mark.parametrize(
    ("override", "expected"),
    [
        ("training.batchsize=3", "Did you mean 'training.batch_size'"),
        ("energy.tiles_per_s=3", "Did you mean 'training.tiles_per_s'"),
        ("policy=none", "Did you mean 'planner.policy'"),
        ("ground.rate_bps=-1", r"ground.rate_bps = -1: expected a number > 0"),
        ("energy.idle_w=nan", "energy.idle_w = nan"),
        ("energy.idle_w=inf", "energy.idle_w = inf"),
        ("energy.idle_w=true", "energy.idle_w = True"),
        ("energy.reserve_wh=130", "reserve_wh = 130 is above energy.battery_wh = 120"),
        ("energy.initial_wh=40", "reserve_wh = 48 is above energy.initial_wh = 40"),
        ("links.min_rate_bps=3e9", "is above links.max_rate_bps"),
        ("training.target_accuracy=80", "<= 1"),
        ("training.batch_size=1.5", "expected an integer"),
        ("training.samples_per_round=many", 'or "auto"'),
        ("training.model=patchcnn", "Did you mean 'patch_cnn'"),
        ("planner.policy=full_first", "Did you mean 'full-first'"),
        ("planner.policy=fraction:2", "0 <= F <= 1"),
        ("planner.policy=floor:-1", "N >= 0"),
        ("data.tile_size=18", "a multiple of 4"),
        ("ground.stations=[[95, 0]]", "<= 90"),
        ("ground.stations=[]", "at least one ground station"),
        ("constellation.planes=1000000", "limit of 100000 satellites"),
        ("cluster.etcd_endpoints=['localhost']", "host:port"),
        ("seed", "expected section.key=value"),
    ],
)
def test_bad_override_names_the_cause(override, expected):
    with pytest.raises(InputError, match=expected):
        load_scenario(None, [override])


@pytest.mark.parametrize(
    ("override", "expected"),
    [
        ("data.skew=iid", "iid"),
        ('data.skew="IID"', "iid"),
        ("data.tiles_per_satellite=2e4", 20000),
        ("training.logit_adjustment=false", False),
        ("planner.policy=floor:100", "floor:100"),
        ("data.water_class=7", "7"),
        ("data.water_class=7#a", "7#a"),
        ("ground.nodes=[10, 20]", ("10", "20")),
        ("training.target_class_recall=", None),
        ("constellation.start_time=2027-01-01T02:00:00+02:00", datetime(2027, 1, 1, tzinfo=UTC)),
        ("constellation.start_time=2027-01-01T00:00:00", datetime(2027, 1, 1, tzinfo=UTC)),
    ],
)
def test_override_is_toml_or_else_a_string(override, expected):
    assert get_values(load_scenario(None, [override]))[override.partition("=")[0]] == expected


def test_mapping_overrides_accept_numpy_values_paths_and_nested_tables(tmp_path):
    overrides = {"seed": np.int64(4), "data": {"source": tmp_path}}
    scenario = apply_overrides(load_scenario(), overrides)
    assert (scenario.seed, scenario.data.source) == (4, str(tmp_path))


def test_paths_resolve_against_the_file_and_overrides_against_the_working_directory(
    tmp_path, monkeypatch
):
    text = 'data.label_counts = "a.csv"\n[variants.saved]\nplanner.policy = "table:b.csv"'
    path = write_scenario(tmp_path / "study", text)
    monkeypatch.chdir(tmp_path)
    scenario = load_scenario(path, ["faults.schedule=c.csv"])
    assert scenario.data.label_counts == str(tmp_path / "study" / "a.csv")
    assert scenario.variants["saved"] == {"planner.policy": f"table:{tmp_path}/study/b.csv"}
    assert scenario.faults.schedule == str(tmp_path / "c.csv")
    with pytest.raises(InputError, match=r"data.label_counts: .*a.csv does not exist"):
        validate_files(scenario)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("seed = 1\nseed 2", r"scenario.toml: invalid TOML.*line 2"),
        ("[trainig]\nbatch_size = 2", "scenario.toml: .*Did you mean 'training.batch_size'"),
        ("[trainig]", "Did you mean 'training'"),
        ("[variants.a]\ndata.skw = 'iid'", "variants.a: unknown key 'data.skw'"),
        ("variants = 3", r"expected \[variants.NAME\]"),
    ],
)
def test_bad_file_names_the_cause(tmp_path, text, expected):
    with pytest.raises(InputError, match=expected):
        load_scenario(write_scenario(tmp_path, text))


def test_file_saved_on_windows_loads(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_bytes(b"\xef\xbb\xbfseed = 3\r\n[Data]\r\nSkew = 'iid'\r\n")
    scenario = load_scenario(path)
    assert (scenario.seed, scenario.data.skew) == (3, "iid")
    path.write_bytes("seed = 3".encode("utf-16"))
    with pytest.raises(InputError, match="Save it as UTF-8"):
        load_scenario(path)


def test_module_beside_the_scenario_is_importable(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    (tmp_path / "policy_beside_scenario.py").write_text("value = 7")
    path = write_scenario(tmp_path, "")
    scenario = apply_overrides(
        load_scenario(path), {"planner.policy": "policy_beside_scenario:value"}
    )
    assert import_object(scenario.planner.policy, "planner.policy") == 7
    with pytest.raises(InputError, match=r"planner.policy = .*AttributeError"):
        import_object("policy_beside_scenario:absent", "planner.policy")


def test_template_has_every_key_and_loads_back(tmp_path):
    scenario = load_scenario()
    text = format_template(scenario)
    assert all(f"{name.rpartition('.')[2]} = " in text for name in get_keys())
    loaded = load_scenario(write_scenario(tmp_path, text))
    assert msgspec.structs.replace(loaded, variants={}, import_directories=()) == scenario


def test_template_with_a_table_value_loads_back(tmp_path):
    classes = {"Barren": "Forest", "Snow and Ice": 'a "b"'}
    text = format_template(load_scenario(None, {"data.landcover_classes": classes}))
    assert load_scenario(write_scenario(tmp_path, text)).data.landcover_classes == classes


def test_reference_page_is_current():
    page = REPOSITORY_ROOT / "docs" / "reference" / "scenario.md"
    assert page.read_text() == format_reference(), "run: make docs"

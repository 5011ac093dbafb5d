import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.grid import GridOptions
from orbital_rebalancer.experiments.sweep import parse_axes, run_sweep
from orbital_rebalancer.scenario.loader import load_scenario


def test_axis_values_are_read_like_overrides():
    axes = parse_axes(
        [
            "data.tile_bytes=1e3, 27e6",
            "planner.policy=none,floor:25",
            "training.samples_per_round=auto,64",
            "data.bands=[0, 1],[2]",
            'data.water_class="a,b",c',
            "variant=x,y",
        ]
    )
    assert list(axes.values()) == [
        [1e3, 27e6],
        ["none", "floor:25"],
        ["auto", 64],
        [(0, 1), (2,)],
        ["a,b", "c"],
        ["x", "y"],
    ]


@pytest.mark.processes
@pytest.mark.parametrize(
    ("axes", "expected"),
    [
        ({"energy.reserve_wh": [500]}, "reserve_wh=500 seed=0: energy.reserve_wh = 500 is above"),
        ({"planner.policy": "none,ful"}, "planner.policy=ful seed=0: .* Did you mean 'full'"),
        ({"variant": ["absent"]}, "unknown variant"),
        ({"data.label_counts": ["absent.csv"]}, "does not exist"),
        ({"seed": []}, "has 0 runs"),
        ({"seed": range(1000), "data.split_seed": range(1000)}, "has 1000000 runs"),
    ],
)
def test_bad_grid_is_refused_before_any_run(tmp_path, axes, expected):
    with pytest.raises(InputError, match=expected):
        run_sweep(load_scenario(), axes, options=GridOptions(output_directory=tmp_path))
    assert not list(tmp_path.iterdir())


def test_foreign_output_directory_is_refused(tmp_path):
    (tmp_path / "results.csv").write_text("kept")
    with pytest.raises(InputError, match="not empty"):
        run_sweep(load_scenario(), {"seed": [1]}, options=GridOptions(output_directory=tmp_path))

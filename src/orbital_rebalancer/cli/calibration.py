"""The `calibrate` command."""

from pathlib import Path
from typing import Annotated

import typer

from orbital_rebalancer.cli.options import (
    JsonOption,
    ScenarioArgument,
    SeedOption,
    SetOption,
    VariantOption,
    resolve_scenario,
)
from orbital_rebalancer.cli.output import print_json, print_message, print_table
from orbital_rebalancer.cli.user_code import isolate_user_code


def calibrate_predictor(
    scenario_path: ScenarioArgument = None,
    assignments: SetOption = None,
    variants: VariantOption = None,
    seed: SeedOption = None,
    output: Annotated[
        Path, typer.Option(metavar="FILE", help="The new file for `planner.calibration`.")
    ] = Path("calibration.json"),
    repeats: Annotated[int, typer.Option(min=1, help="Seeds of each trial.")] = 2,
    satellites: Annotated[int, typer.Option(min=1, help="Most satellites in a trial.")] = 60,
    max_steps: Annotated[
        int, typer.Option(min=1, help="Local steps per satellite after which a trial stops.")
    ] = 6000,
    jobs: Annotated[int | None, typer.Option(min=1, help="Trials at once. Default: cores.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Fit the predictor to your data and model. Trains without links; starts no cluster."""
    scenario = resolve_scenario(scenario_path, variants, assignments, None, seed)

    from orbital_rebalancer.experiments.calibrate import calibrate

    print_message(f"Training up to {9 * repeats} trials per algorithm. This can take minutes.")
    with isolate_user_code() as convert_path:
        report = calibrate(scenario, convert_path(output), repeats, satellites, max_steps, jobs)
    for notice in report["notices"]:
        print_message(f"Notice: {notice}")
    if as_json:
        print_json(report)
    else:
        print_table(
            ("algorithm", "samples", "floor", "rounds", "default prediction", "calibrated"),
            (
                (
                    trial["algorithm"],
                    trial["samples_per_round"],
                    trial["floor"],
                    f"{'' if trial['reached_target'] else '> '}{trial['round_count']}",
                    round(trial["default_round_count"]),
                    round(trial["calibrated_round_count"]),
                )
                for trial in report["trials"]
            ),
        )
        print(f"\nThe 90% interval is a factor of {report['interval_factor']:.2f} either way.")
    print_message(f"Use it with: --set planner.calibration={report['calibration_file']}")

"""The Python API. Every task executes in a fresh interpreter, so it works from any thread."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeAlias

import msgspec

from orbital_rebalancer.api.results import (
    CheckResult,
    CompareResult,
    PlanResult,
    RunResult,
    SweepResult,
)
from orbital_rebalancer.base.durations import parse_duration
from orbital_rebalancer.base.engines import Engine, parse_engine, require_supported_log
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.compat.conversion.relocation import read_run_scenario
from orbital_rebalancer.experiments.compare import ComparisonDesign, run_comparison
from orbital_rebalancer.experiments.forecast_grid import forecast_sweep
from orbital_rebalancer.experiments.grid import CellResult, GridOptions
from orbital_rebalancer.experiments.sweep import run_sweep
from orbital_rebalancer.experiments.worker import TaskName, execute_task
from orbital_rebalancer.jobs.outputs import choose_run_directory, require_empty_directory
from orbital_rebalancer.jobs.snapshot.code_server import get_input_path
from orbital_rebalancer.jobs.unused_keys import require_used_keys
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.logged_progress import update_progress
from orbital_rebalancer.results.status import (
    read_progress,
    require_contained_run,
    require_run_directory,
)
from orbital_rebalancer.results.version_events import (
    EventCallback,
    LiveReader,
    deliver_events,
    iterate_events,
    read_cell_events,
    read_run_events,
)
from orbital_rebalancer.scenario import loader
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.loader import Overrides, parse_overrides
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.interface import (
    Algorithm,
    ClientAlgorithm,
    ServerOptimizer,
)

__all__ = [
    "Algorithm",
    "CheckResult",
    "ClientAlgorithm",
    "CompareResult",
    "InfeasibleError",
    "InputError",
    "PlanResult",
    "RunResult",
    "Scenario",
    "ServerOptimizer",
    "SweepResult",
    "apply_overrides",
    "check",
    "compare",
    "get_input_path",
    "load_scenario",
    "open_run",
    "plan",
    "read_events",
    "resume",
    "run",
    "sweep",
]

ScenarioSource: TypeAlias = Scenario | Path | str | None
"""A scenario, its file, or None for the built-in small one."""
ProgressCallback: TypeAlias = Callable[[dict[str, Any]], None]


def load_scenario(
    path: Path | str | None = None, overrides: Overrides = (), variants: Sequence[str] = ()
) -> Scenario:
    """Read a scenario file, or the built-in one, and apply the variants and then the overrides.

    Raise InputError if a key of overrides cannot affect the run.
    """
    scenario = loader.load_scenario(path, overrides, variants)
    require_used_keys(parse_overrides(overrides), [scenario])
    return loader.remove_variant_keys(scenario, parse_overrides(overrides))


def apply_overrides(scenario: Scenario, overrides: Overrides) -> Scenario:
    """Return a validated copy. Raise InputError if a key of overrides cannot affect the run."""
    changed = loader.apply_overrides(scenario, overrides)
    require_used_keys(parse_overrides(overrides), [changed])
    return loader.remove_variant_keys(changed, parse_overrides(overrides))


def plan(
    scenario: ScenarioSource = None,
    *,
    policy: str | None = None,
    seed: int | None = None,
    output: Path | str | None = None,
) -> PlanResult:
    """Predict a run without starting a cluster. output saves the moves for policy table:FILE."""
    task_name: TaskName = "plan" if output is None else "plan_and_save"
    report = execute_task(
        task_name, [_resolve_scenario(scenario, policy, seed)], Path(output or "")
    )
    return PlanResult(
        report["predicted_mission_time_s"],
        report["predicted_round_count"] if report["reaches_target"] else None,
        report["moved_tile_count"],
        report,
    )


def run(
    scenario: ScenarioSource = None,
    output: Path | str | None = None,
    *,
    policy: str | None = None,
    seed: int | None = None,
    engine: Engine = "processes",
    on_progress: ProgressCallback | None = None,
    on_version: EventCallback | None = None,
) -> RunResult:
    """Run the job into output, a new or empty directory (default: under runs/).

    A missed target is a result, not an exception, but a job that can commit no round raises
    InfeasibleError. on_progress gets the keys of progress.json as they change, and once more for
    the last commit. on_version gets one event for each model version, as read_events yields them.
    The engine, "processes" or "in-process", does not change the result.
    """
    resolved = _resolve_scenario(scenario, policy, seed)
    require_supported_log(parse_engine(engine), resolved.cluster.etcd_endpoints)
    directory = choose_run_directory("run") if output is None else Path(output)
    require_empty_directory(directory)
    result = _execute_run("run", resolved, directory, on_progress, on_version, engine=engine)
    _require_started_job(result.summary)
    return result


def resume(
    run_directory: Path | str,
    overrides: Overrides = (),
    *,
    finish: bool = False,
    on_progress: ProgressCallback | None = None,
    on_version: EventCallback | None = None,
) -> RunResult:
    """Continue a stopped run from its last commit, or restore the tiles that a run lacks.

    overrides may change when the run stops, and where its inputs are. If finish, the run ends at
    its last commit. on_version gets the events that no earlier on_version of this run has got.
    """
    scenario = read_run_scenario(require_run_directory(Path(run_directory)))
    values = parse_overrides(overrides)
    directories = values.get("import_directories", scenario.import_directories)
    scenario = msgspec.structs.replace(scenario, import_directories=directories)
    options = {"overrides": values, "finish": finish}
    return _execute_run("resume", scenario, Path(run_directory), on_progress, on_version, **options)


def open_run(run_directory: Path | str) -> RunResult:
    """Read a finished, stopped or running run, as far as it has committed. No file changes."""
    from orbital_rebalancer.results.log_summary import read_summary

    directory = require_contained_run(Path(run_directory).absolute())
    summary = read_summary(directory)
    return RunResult(directory.root, summary["reached_target"], summary["mission_time_s"], summary)


def read_events(
    directory: Path | str, *, after: int = 0, follow: bool = False
) -> Iterator[dict[str, Any]]:
    """Yield one event for each model version of a run, comparison or sweep, from after + 1 on.

    If follow, also wait for the versions that are still to come.
    """
    return iterate_events(Path(directory), after, follow)


def check(run: RunResult | Path | str) -> CheckResult:
    """Verify P1 to P4 and the link schedule of a run, given its result or its directory."""
    report = execute_task("check", [], run.directory if isinstance(run, RunResult) else Path(run))
    return CheckResult(report["violations"], report)


def compare(
    scenario: ScenarioSource = None,
    policies: Sequence[str] = (),
    seeds: Iterable[int] | str = range(5),
    *,
    algorithms: Sequence[str] = (),
    accuracies: Iterable[float] = (),
    times: Iterable[float | str] | float | str = (),
    vary_start_time: bool = True,
    output: Path | str | None = None,
    job_count: int | None = None,
    keep_runs: bool = False,
    engine: Engine | None = None,
    on_version: EventCallback | None = None,
) -> CompareResult:
    """Run each policy or variant with each algorithm on each seed. The first is the reference.

    With neither policies nor algorithms, this compares planned, none and full. With times, in
    seconds or as text such as "6h", it compares the accuracies at these mission times.
    """
    names = _parse_list("policies", policies, str)
    algorithms = _parse_list("algorithms", algorithms, str)
    accuracies = _parse_list("accuracies", accuracies, float)
    times = times.split(",") if isinstance(times, str) else times
    times_s = [
        parse_duration("times", str(time))
        for time in (times if isinstance(times, Iterable) else [times])
    ]
    options = _build_options(output, job_count, keep_runs, engine, on_version)
    design = ComparisonDesign(names, algorithms, seeds, vary_start_time, accuracies, times_s)
    summary = run_comparison(_resolve_scenario(scenario), design, options)
    return CompareResult(summary["directory"], summary["status_counts"], summary)


def sweep(
    scenario: ScenarioSource,
    vary: Mapping[str, Any],
    seeds: Iterable[int] | str | None = None,
    *,
    vary_start_time: bool = True,
    output: Path | str | None = None,
    job_count: int | None = None,
    keep_runs: bool = False,
    engine: Engine | None = None,
    forecast: bool = False,
    on_version: EventCallback | None = None,
) -> SweepResult:
    """Run every combination of the values in vary, which maps dotted keys to their values.

    If forecast, predict each combination as plan does, and run none.
    """
    options = _build_options(output, job_count, keep_runs, engine, on_version)
    execute_sweep = forecast_sweep if forecast else run_sweep
    summary = execute_sweep(_resolve_scenario(scenario), vary, seeds, vary_start_time, options)
    return SweepResult(summary["directory"], summary["status_counts"], summary)


def _parse_list(name: str, values: Any, item_type: type) -> list[Any]:
    """Convert an iterable, comma-separated text or a single value to a list of str or float."""
    if isinstance(values, str):
        values = values.split(",")
    with suppress(TypeError, ValueError):
        items = list(values) if isinstance(values, Iterable) else [values]
        if item_type is not str or all(isinstance(item, str) for item in items):
            return list(map(item_type, items))
    raise InputError(f"{name} {values!r}: expected a list of {item_type.__name__}.")


def _resolve_scenario(
    source: ScenarioSource, policy: str | None = None, seed: int | None = None
) -> Scenario:
    """Load source if it is a path. A Scenario is validated too: its constructor does not."""
    scenario = source if isinstance(source, Scenario) else load_scenario(source)
    options = {"planner.policy": policy, "seed": seed}
    given_options = {name: value for name, value in options.items() if value is not None}
    return loader.apply_overrides(scenario, get_values(scenario) | given_options)


def _require_started_job(summary: dict[str, Any]) -> None:
    """As in plan, a spent energy budget is a missed target, even before the first round."""
    has_failed = summary["outcome"] == "infeasible" and not summary["round_count"]
    if has_failed and "training.energy_budget_wh" not in summary["reason"]:
        raise InfeasibleError(summary["reason"])


def _build_options(
    output: Path | str | None,
    job_count: int | None,
    keep_runs: bool,
    engine: Engine | None,
    on_version: EventCallback | None,
) -> GridOptions:
    def report_versions(results: Sequence[CellResult], index: int | None) -> None:
        for result in results if index is None else [results[index]]:
            if on_version is not None and result.status != "pending":
                events = read_cell_events(result.directory, result.cell.labels)
                deliver_events(result.directory, events, on_version)

    directory = None if output is None else Path(output).absolute()
    return GridOptions(
        output_directory=directory,
        job_count=job_count,
        keep_runs=keep_runs,
        on_progress=report_versions,
        engine=None if engine is None else parse_engine(engine),
    )


def _execute_run(
    task_name: TaskName,
    scenario: Scenario,
    directory: Path,
    on_progress: ProgressCallback | None,
    on_version: EventCallback | None,
    **options: Any,
) -> RunResult:
    reported: dict[str, Any] = {}
    reader = LiveReader(directory)

    def report_progress() -> None:
        nonlocal reported
        if on_progress is not None and (progress := read_progress(directory)) != reported:
            reported = progress
            on_progress(progress)
        if on_version is not None:
            deliver_events(directory, reader.poll_events(), on_version)

    summary = execute_task(task_name, [scenario], directory, report_progress, **options)
    if on_version is not None:
        deliver_events(directory, read_run_events(directory), on_version)
    if on_progress is not None:  # progress.json is written when an epoch starts.
        final = {
            name: summary[name] for name in ("mission_time_s", "round_count", "moved_tile_count")
        } | {
            "model_version": summary["model_version"],
            "leader": None,
            "epoch": summary.get("last_epoch", summary["epoch_count"]),  # absent before format 8
            "accuracy": summary["validation_accuracy"],
            "silent_count": len(summary["silent_satellites"]),
            "missing_tile_count": sum(summary["missing_tile_counts"].values()),
        }
        run_directory = RunDirectory(directory)
        if not summary["reached_target"] and run_directory.commit_log.exists():
            # The summary may describe the best version. is_running reads only the newest one.
            final = update_progress(run_directory, final, is_running=True)
        on_progress(final)
    return RunResult(
        directory.absolute(), summary["reached_target"], summary["mission_time_s"], summary
    )

"""The orbital-rebalancer command.

Command modules import their implementation inside the function, so that --help needs no NumPy.
"""

import os
import signal
import sys
from collections.abc import Callable
from typing import Annotated, Any

import typer
from typer.core import TyperCommand, TyperGroup

from orbital_rebalancer.base.errors import (
    InfeasibleError,
    InputError,
    ViolationError,
    translate_file_errors,
)
from orbital_rebalancer.base.processes.parallel import WorkerStallError
from orbital_rebalancer.cli import (
    calibration,
    cluster,
    etcd,
    events,
    grids,
    models,
    plan,
    run,
    run_files,
    scenario_files,
)
from orbital_rebalancer.cli.heartbeat import HEARTBEAT
from orbital_rebalancer.cli.output import (
    EXIT_BAD_INPUT,
    EXIT_FAILURE,
    EXIT_NOT_REACHED,
    configure_standard_streams,
    print_json,
)
from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT

EXIT_INTERRUPTED = 130
INTERRUPT_MESSAGE = "interrupted by a signal"
COMMANDS: dict[str, dict[str, Callable[..., object]]] = {
    "One run": {
        "run": run.run_job,
        "plan": plan.plan_moves,
        "resume": run.resume_job,
        "status": run_files.show_status,
        "events": events.print_events,
        "check": run_files.check_promises,
        "report": run_files.write_html_report,
    },
    "Many runs": {"compare": grids.compare_policies, "sweep": grids.sweep_keys},
    "Scenarios": {
        "init": scenario_files.write_scenario,
        "validate": scenario_files.validate_scenario,
        "export-contacts": scenario_files.write_contact_plan,
    },
    "Models": {"predict": models.predict_classes, "calibrate": calibration.calibrate_predictor},
    "Several hosts": {
        "launch": cluster.launch_cluster,
        "etcd": etcd.run_etcd,
        "free-etcd": etcd.free_etcd_space,
    },
}


class _Command(TyperCommand):
    def get_params(self, ctx: Any) -> list[Any]:
        return _clear_flag_metavars(super().get_params(ctx))


class _Group(TyperGroup):
    def get_params(self, ctx: Any) -> list[Any]:
        return _clear_flag_metavars(super().get_params(ctx))


def _clear_flag_metavars(parameters: list[Any]) -> list[Any]:
    """Typer 0.37 lists a flag as `--check <bool>` in --help, although it accepts no value."""
    for parameter in parameters:
        if getattr(parameter, "is_flag", False):
            parameter.metavar = ""
    return parameters


app = typer.Typer(
    cls=_Group,
    add_completion=False,
    no_args_is_help=True,
    pretty_exceptions_enable=False,
    rich_markup_mode="markdown",
    context_settings={"help_option_names": ["-h", "--help"]},
    epilog="Exit status: 0 success, 1 a promise violated or an internal failure, 2 bad input, "
    "3 target not reached or infeasible, 4 tiles or evidence missing.",
)
for panel_title, panel_commands in COMMANDS.items():
    for command_name, function in panel_commands.items():
        app.command(command_name, cls=_Command, rich_help_panel=panel_title)(function)


def print_version(is_requested: bool) -> None:
    if is_requested:
        import importlib.metadata

        print(importlib.metadata.version("orbital-rebalancer"))
        raise typer.Exit


@app.callback()
def read_global_options(
    context: typer.Context,
    version: Annotated[
        bool,
        typer.Option("--version", callback=print_version, is_eager=True, help="Print the version."),
    ] = False,
) -> None:
    """Train one classifier across simulated satellites and move only the tiles that pay off."""
    if context.invoked_subcommand == "etcd":  # a long-running server prints no heartbeat
        HEARTBEAT.show_line = lambda text: None


def main() -> None:
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    configure_standard_streams()
    try:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGINT})  # blocked by start_command
        with translate_file_errors(), HEARTBEAT.run_timer():
            app(prog_name="orbital-rebalancer")
    except KeyboardInterrupt:
        _exit_with_error("stopped", INTERRUPT_MESSAGE, EXIT_INTERRUPTED)
    except SystemExit as error:  # typer has handled an interrupt, or printed a usage error
        if error.code == EXIT_INTERRUPTED:
            _exit_with_error("stopped", INTERRUPT_MESSAGE, EXIT_INTERRUPTED)
        elif format_message := getattr(error.__context__, "format_message", None):
            _print_error_object(format_message(), EXIT_BAD_INPUT)
        raise
    except InputError as error:
        _exit_with_error("error", error, EXIT_BAD_INPUT)
    except InfeasibleError as error:
        _exit_with_error("infeasible", error, EXIT_NOT_REACHED)
    except WorkerStallError as error:
        _exit_with_error("stalled", error, EXIT_NOT_REACHED)
    except ViolationError as error:
        _exit_with_error("failure", error, EXIT_FAILURE)
    except Exception as error:
        sys.excepthook(type(error), error, error.__traceback__)
        _exit_with_error("failure", error, EXIT_FAILURE)


def _print_error_object(message: str, exit_status: int) -> None:
    if "--json" in sys.argv:
        print_json({"error": message, "exit_status": exit_status})


def _exit_with_error(label: str, error: Exception | str, exit_status: int) -> None:
    print(f"{label}: {error}", file=sys.stderr)
    _print_error_object(str(error), exit_status)
    sys.exit(exit_status)

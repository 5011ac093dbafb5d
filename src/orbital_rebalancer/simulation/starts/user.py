"""The commands and the file operations of a simulated user."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

from msgspec.structs import asdict, replace

from orbital_rebalancer.base.errors import InfeasibleError, InputError, ViolationError
from orbital_rebalancer.jobs.identity import HostOptions
from orbital_rebalancer.protocol.start.state import Command
from orbital_rebalancer.records.log import get_stopping_limits
from orbital_rebalancer.runs.resume import resume_run
from orbital_rebalancer.runs.run import launch_host
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.simulation.starts.memory_files import Machine, MemoryPath
from orbital_rebalancer.simulation.starts.oracle import SCENARIO_FILE, Oracle
from orbital_rebalancer.simulation.starts.scheduler import ProcessKilled
from orbital_rebalancer.simulation.starts.site import CommandProcess, Site
from orbital_rebalancer.simulation.starts.workloads import get_job_id
from orbital_rebalancer.storage.etcd_log import read_deletion_records
from orbital_rebalancer.storage.run_registry import delete_runs

RUN_NAME = "first"
EXIT_STATUSES = {ViolationError: 1, InputError: 2, InfeasibleError: 3, KeyboardInterrupt: 130}


class User:
    """Runs one command at a time in a directory, and on each machine of several."""

    def __init__(self, site: Site, oracle: Oracle, scenario: Scenario) -> None:
        self._site, self._oracle = site, oracle
        self.scenario = scenario
        """Of the next `launch`."""
        self.roots = [MemoryPath(machine, "/simulated/first") for machine in site.machines]
        """The directory that each host uses."""
        self._path_count = 0

    def choose_new_path(self, machine: Machine) -> MemoryPath:
        self._path_count += 1
        return MemoryPath(machine, f"/simulated/path-{self._path_count}")

    def move_directory(self, root: MemoryPath) -> None:
        """Move the directory that a host uses."""
        machine = root.machine
        self.roots[machine.index] = target = self.choose_new_path(machine)
        self._site.record_event(f"moves {root} of host {machine.index} to {target}")
        machine.directories[target.root] = machine.directories.pop(root.root, root.directory)

    def list_conflicts(self, root: MemoryPath) -> list[CommandProcess]:
        """Return the commands that hold the directory's lock, or its host's ports."""
        has_ports = len(self._site.machines) > 1
        return [
            process
            for process in self._site.list_running_commands()
            if process.root == root or (has_ports and process.root.machine is root.machine)
        ]

    def stop_commands(self, root: MemoryPath, signal: type[BaseException] = ProcessKilled) -> None:
        for process in self.list_conflicts(root):
            self._site.record_event(f"sends {signal.__name__} to host {root.machine.index}")
            self._site.scheduler.send_signal(process, signal)
            self._site.scheduler.wait_for_exit(process)

    def start_launch(self, root: MemoryPath, scenario: Scenario | None = None) -> CommandProcess:
        scenario, machines = scenario or self.scenario, self._site.machines
        hosts = tuple(f"host-{machine.index}" for machine in machines)
        options = HostOptions(RUN_NAME, hosts, root.machine.index)
        if not scenario.cluster.etcd_endpoints:  # as `run`, except that it can be repeated
            options = replace(options, hosts=())
        inputs = cast(Any, SimpleNamespace(scenario=scenario))
        command = Command("launch", asdict(get_stopping_limits(scenario.training)))
        process = CommandProcess(root=root, command=command, job_id=get_job_id(scenario))
        self._start_command(process, lambda: launch_host(inputs, Path(root.root), options, None))
        return process

    def start_resume(self, root: MemoryPath, command: Command) -> CommandProcess:
        """Run `launch` instead in a directory without a run."""
        if not (root / SCENARIO_FILE).exists():
            return self.start_launch(root)
        overrides = {f"training.{name}": value for name, value in command.limits.items()}
        is_finish = command.kind == "finish"
        process = CommandProcess(root=root, command=command)
        self._start_command(
            process, lambda: resume_run(Path(root.root), None, overrides, is_finish)
        )
        return process

    def _start_command(self, process: CommandProcess, function: Callable[[], Any]) -> None:
        site = self._site

        def run_command() -> None:
            process.initial_directory = process.root.directory.copy()
            process.start_step = site.scheduler.step_count
            site.record_event(f"starts {process.command} {process.job_id}")
            try:
                process.summary, process.exit_status = function(), 0
            except ProcessKilled:
                process.message = "killed"
            except tuple(EXIT_STATUSES) as error:
                statuses = (s for kind, s in EXIT_STATUSES.items() if isinstance(error, kind))
                process.exit_status, process.message = next(statuses), str(error)
            site.coverage[f"exit.{process.command.kind}.{process.exit_status}"] += 1
            site.record_event(f"exits {process.exit_status} {process.message[:200]}")
            with site.scheduler.run_atomically():
                self._oracle.observe_exit(process)

        assert not self.list_conflicts(process.root)
        site.commands.append(process)
        site.scheduler.start_process(process, run_command)

    def free_etcd(self, name: str = RUN_NAME) -> None:
        """Run `free-etcd --delete` on a run name or a log id."""
        self._site.record_event("runs free-etcd --delete")
        with self._site.scheduler.run_atomically(), suppress(InputError):
            recorded_ids = read_deletion_records((), None).keys()
            delete_runs((), None, [name])
            self._oracle.unprotected_log_ids |= (
                recorded_ids - read_deletion_records((), None).keys()
            )

"""The random actions of the user, and the faults of whole hosts."""

from collections.abc import Callable

from msgspec.structs import replace

from orbital_rebalancer.protocol.start.state import Command
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.log import get_stopping_limits, replace_limits
from orbital_rebalancer.simulation.starts.memory_files import Directory, MemoryPath
from orbital_rebalancer.simulation.starts.oracle import Oracle, list_limits
from orbital_rebalancer.simulation.starts.scheduler import ProcessKilled
from orbital_rebalancer.simulation.starts.site import Site
from orbital_rebalancer.simulation.starts.user import User
from orbital_rebalancer.simulation.starts.workloads import BUDGETS_WH, HORIZONS_S

ACTION_WEIGHTS = {
    "repeat_launch": 2.0,
    "resume_hosts": 4.0,
    "set_limits": 5.0,
    "extend_horizon": 3.0,
    "launch_with_other_limits": 1.0,
    "finish_early": 1.5,
    "stop_hosts": 3.0,
    "interrupt_etcd": 1.0,
    "empty_host": 1.5,
}
"""By method of RandomActions."""
FORKING_ACTION_WEIGHTS = {
    "back_up_hosts": 3.0,
    "restore_hosts": 3.0,
    "roll_back_progress": 2.0,
    "move_directory": 1.0,
    "copy_directory": 1.0,
    "resume_copy": 1.5,
    "reuse_name": 1.0,
    "launch_other_job": 0.3,
    "free_etcd": 0.7,
    "erase_etcd": 0.3,
}
"""These can give a run a second history, or a name a second run."""
PAUSES_S = 0.0, 0.5, 3.0, 10.0, 30.0, 100.0
"""Upper bounds of the time between two actions, or between the commands of two hosts."""
MAX_OUTAGE_S = 100.0


class RandomActions:
    """Each seed scales the weight of each action by a factor of its own."""

    def __init__(self, site: Site, oracle: Oracle, user: User, keeps_one_history: bool) -> None:
        """If keeps_one_history, FORKING_ACTION_WEIGHTS does not apply."""
        self._site, self._oracle, self._user, self._rng = site, oracle, user, site.rng
        self._backups: list[dict[MemoryPath, Directory]] = []
        self._copies: list[MemoryPath] = []
        weights = ACTION_WEIGHTS | ({} if keeps_one_history else FORKING_ACTION_WEIGHTS)
        self._names = list(weights)
        self._weights = [weight * self._rng.choice([0.01, 1, 1, 4]) for weight in weights.values()]

    def run_action(self) -> None:
        self._pause()
        (name,) = self._rng.choices(self._names, self._weights)
        self._site.coverage[f"action.{name}"] += 1
        self._site.record_event(name)
        getattr(self, name)()

    def _pause(self) -> None:
        self._site.scheduler.sleep(self._rng.uniform(0, self._rng.choice(PAUSES_S)))

    def _select_hosts(self) -> list[MemoryPath]:
        """Return the directories of all hosts, of all but one, or of one, in a random order."""
        roots = self._user.roots
        count = self._rng.choice([len(roots)] * 3 + [max(len(roots) - 1, 1), 1])
        return self._rng.sample(roots, count)

    def _start_hosts(self, start_command: Callable[[MemoryPath], object]) -> None:
        """Start a command on some of the idle hosts. Some of them are late."""
        for root in self._select_hosts():
            if self._rng.random() < 0.15:
                self._site.coverage["fault.late_host"] += 1
                self._pause()
            if not self._user.list_conflicts(root):
                start_command(root)

    def _draw_limits(self) -> StoppingLimits:
        rng = self._rng
        return StoppingLimits(rng.choice(HORIZONS_S), rng.random() < 0.5, rng.choice(BUDGETS_WH))

    def launch_job(self) -> None:
        """Most seeds should get beyond the first start, which needs every host."""
        if self._rng.random() < 0.25:
            self.repeat_launch()
            return
        for root in self._rng.sample(self._user.roots, len(self._user.roots)):
            self._user.start_launch(root)
        self._site.scheduler.sleep(self._rng.uniform(0, 3.0))

    def repeat_launch(self) -> None:
        self._start_hosts(self._user.start_launch)

    def resume_hosts(self) -> None:
        self._start_hosts(lambda root: self._user.start_resume(root, Command("resume")))

    def _draw_command(self) -> Command:
        """The horizon may be lower than the log's, and the budget lower than its charges."""
        limits = self._draw_limits()
        names = ["horizon_s", "horizon_s", "stop_on_plateau"]
        names += ["energy_budget_wh"] * (limits.energy_budget_wh is not None)
        selected = sorted(set(self._rng.sample(names, self._rng.choice([1, 1, 2]))))
        return Command("resume", {name: getattr(limits, name) for name in selected})

    def set_limits(self) -> None:
        if self._rng.random() < 0.5:
            self._stop_all(self._user.roots)
        command = self._draw_command()
        self._start_hosts(lambda root: self._user.start_resume(root, command))

    def extend_horizon(self) -> None:
        """Unlike set_limits, this asks for a horizon that the log should accept."""
        self._stop_all(self._user.roots)
        logged = list_limits(self._oracle.read_entries(self._user.roots[0].directory))
        later_s = [time_s for time_s in HORIZONS_S if not logged or time_s > logged[-1].horizon_s]
        command = Command("resume", {"horizon_s": min(later_s, default=HORIZONS_S[-1])})
        self._start_hosts(lambda root: self._user.start_resume(root, command))

    def launch_with_other_limits(self) -> None:
        scenario = replace_limits(self._user.scenario, self._draw_limits())
        self._start_hosts(lambda root: self._user.start_launch(root, scenario))

    def launch_other_job(self) -> None:
        scenario = replace(self._user.scenario, seed=self._user.scenario.seed + 1)
        self._start_hosts(lambda root: self._user.start_launch(root, scenario))

    def finish_early(self) -> None:
        if self._rng.random() < 0.7:
            self._stop_all(self._user.roots)
        limits = self._draw_command().limits if self._rng.random() < 0.1 else {}
        self._start_hosts(lambda root: self._user.start_resume(root, Command("finish", limits)))

    def _stop_all(self, roots: list[MemoryPath]) -> None:
        signal = self._rng.choice([ProcessKilled, KeyboardInterrupt])
        for root in roots:
            self._user.stop_commands(root, signal)

    def stop_hosts(self) -> None:
        self._stop_all(self._select_hosts())

    def interrupt_etcd(self) -> None:
        end_s = self._site.scheduler.time_s + self._rng.uniform(0, MAX_OUTAGE_S)
        for root in self._select_hosts():
            root.machine.etcd_outage_end_s = end_s

    def empty_host(self) -> None:
        root = self._rng.choice(self._user.roots)
        self._user.stop_commands(root)
        self._site.record_event(f"empties host {root.machine.index}")
        root.machine.directories.pop(root.root, None)

    def back_up_hosts(self) -> None:
        """A file system snapshot, which a running command survives."""
        self._backups.append({root: root.directory.copy() for root in self._select_hosts()})
        self._site.record_event(f"backup {len(self._backups) - 1}")

    def restore_hosts(self) -> None:
        if self._backups:
            self._restore_backup(self._rng.randrange(len(self._backups)))

    def roll_back_progress(self) -> None:
        """Restore a backup that the log has left behind. Either state may be a finished one."""
        self._wait_for_commands()
        self.back_up_hosts()
        self.extend_horizon()
        self._wait_for_commands()
        self._restore_backup(len(self._backups) - 1)

    def _wait_for_commands(self) -> None:
        self._pause()
        for process in self._site.commands if self._rng.random() < 0.6 else ():
            self._site.scheduler.wait_for_exit(process)

    def _restore_backup(self, index: int) -> None:
        backup = self._backups[index]
        for root in [root for root in self._select_hosts() if root in backup]:
            self._user.stop_commands(root)
            self._site.record_event(f"restores host {root.machine.index} from backup {index}")
            root.machine.directories[root.root] = backup[root].copy()

    def move_directory(self) -> None:
        root = self._rng.choice(self._user.roots)
        self._user.stop_commands(root)
        self._user.move_directory(root)

    def copy_directory(self) -> None:
        root = self._rng.choice(self._user.roots)
        self._copies.append(copy := self._user.choose_new_path(root.machine))
        self._site.record_event(f"copies {root} of host {root.machine.index} to {copy}")
        root.machine.directories[copy.root] = root.directory.copy()

    def resume_copy(self) -> None:
        for root in self._rng.sample(self._copies, min(len(self._copies), 1)):
            if not self._user.list_conflicts(root):
                command = self._rng.choice([Command("resume"), Command("finish")])
                self._user.start_resume(root, self._rng.choice([command, self._draw_command()]))

    def reuse_name(self) -> None:
        """Launch this or another job under the same name, in new or emptied directories."""
        user, rng = self._user, self._rng
        self._stop_all(user.roots)
        if rng.random() < 0.5:
            user.roots = [user.choose_new_path(root.machine) for root in user.roots]
        for root in user.roots:
            root.machine.directories.pop(root.root, None)
        limits = rng.choice([get_stopping_limits(user.scenario.training), self._draw_limits()])
        scenario = replace(user.scenario, seed=user.scenario.seed + 2 * rng.randrange(2))
        user.scenario = replace_limits(scenario, limits)
        self.launch_job()

    def _stop_every_command(self) -> None:
        self._stop_all([process.root for process in self._site.list_running_commands()])

    def free_etcd(self) -> None:
        self._stop_every_command()
        self._user.free_etcd()

    def erase_etcd(self) -> None:
        """A running client would notice that etcd's revision has decreased."""
        self._stop_every_command()
        self._site.etcd.erase_data()
        self._oracle.stored_log_ids.clear()
        self._oracle.unprotected_log_ids.update(self._oracle.logs)

"""Run a scenario without faults, then under generated fault tables. Print one JSON line a run.

    python benchmarks/fault_tables.py OUTPUT CASE,CASE -- SCENARIO [OPTIONS OF run]

Cases: peak, random, paused, kills, station, drained, returning, all_paused.
The tables stay in OUTPUT.
"""

import argparse
import csv
import json
import random
import shutil
import tomllib
from collections import Counter
from pathlib import Path

from fault_runs import read_last_message, read_rows, start_command, summarize_run

from orbital_rebalancer.scenario.faults import FAULT_COLUMNS, FAULT_KINDS, LIVE_DISK_FAULT_KINDS

PEAK_FAULT_COUNT = 240
PEAK_EPOCH_COUNT = 3
PEAK_KINDS = [kind for kind in FAULT_KINDS if kind not in LIVE_DISK_FAULT_KINDS]
KILL_COUNT = 10
MAX_DURATION_S = 60
AFFECTED_SHARE = 0.1
INDEFINITE_S = 1e9


class CaseBuilder:
    """Each build_* method returns the options of `run` for one case."""

    def __init__(self, baseline: Path) -> None:
        self._directory = baseline.parent
        self._summary = json.loads((baseline / "summary.json").read_text())
        self._transfers = read_rows(baseline / "transfers.csv")
        self._scenario = tomllib.loads((baseline / "scenario.toml").read_text())
        self._names = [f"sat{index}" for index in range(self._summary["satellite_count"])]

    def _write_table(self, key: str, name: str, *rows: tuple[object, ...]) -> list[str]:
        path = (self._directory / f"{name}.csv").absolute()
        with path.open("w", newline="") as file:
            csv.writer(file).writerows(rows)
        return ["--set", f"{key}={path}"]

    def _sample_affected(self) -> list[str]:
        count = round(AFFECTED_SHARE * len(self._names))
        return random.Random(self._summary["seed"]).sample(self._names, count)

    def build_peak(self) -> list[str]:
        """PEAK_KINDS at the ends of the transfers of the busiest epochs, and four large faults."""
        rng, tile_counts = random.Random(self._summary["seed"]), Counter[str]()
        for row in self._transfers:
            tile_counts[row["epoch"]] += int(row["tile_count"])
        epochs = dict(tile_counts.most_common(PEAK_EPOCH_COUNT))
        transfers = [row for row in self._transfers if row["epoch"] in epochs]
        direct = [row for row in transfers if row["hop_count"] == "1"]
        if not direct:
            raise SystemExit("case peak needs a baseline that moves tiles over a single link")
        rows = []
        for index in range(PEAK_FAULT_COUNT):
            kind = PEAK_KINDS[index % len(PEAK_KINDS)]
            row = rng.choice(direct if kind == "link_drop" else transfers)
            ends = (row["source"], row["target"])
            target = ";".join(ends) if kind == "link_drop" else rng.choice(ends)
            time_s = rng.uniform(float(row["start_s"]), float(row["end_s"]))
            rows.append((time_s, kind, target, rng.uniform(0, MAX_DURATION_S)))
        times_s = sorted(row[0] for row in rows)
        quarter = ";".join(self._names[: len(self._names) // 4])
        for share, *fault in (
            (0.15, "crash", "coordinator", 5),
            (0.35, "partition", quarter, MAX_DURATION_S),
            (0.55, "pause", "coordinator", 5),
            (0.80, "crash", "all", 10),
        ):
            rows.append((times_s[int(share * len(times_s))], *fault))
        table = self._write_table("faults.schedule", "peak", FAULT_COLUMNS, *sorted(rows))
        return [*table, "--set", "cluster.standby_count=1"]

    def build_random(self) -> list[str]:
        """Random faults throughout: one per epoch for every 60 satellites."""
        rate = f"faults.random_per_epoch={max(len(self._names) / 60, 1)}"
        return ["--set", rate, "--set", "cluster.standby_count=1"]

    def build_paused(self) -> list[str]:
        """A tenth of the satellites stop in the first round and never continue."""
        row = (5, "pause", ";".join(self._sample_affected()), INDEFINITE_S)
        return self._write_table("faults.schedule", "paused", FAULT_COLUMNS, row)

    def build_kills(self) -> list[str]:
        """Single satellites are killed at even intervals, and restart at the next boundary."""
        names = random.Random(self._summary["seed"]).sample(self._names, KILL_COUNT)
        interval_s = self._summary["mission_time_s"] / (KILL_COUNT + 1)
        rows = [((index + 1) * interval_s, "crash", name, 0) for index, name in enumerate(names)]
        return self._write_table("faults.schedule", "kills", FAULT_COLUMNS, *rows)

    def build_station(self) -> list[str]:
        """The first ground station fails in the first round and never returns."""
        row = (5, "crash", "gs0", INDEFINITE_S)
        return self._write_table("faults.schedule", "station", FAULT_COLUMNS, row)

    def build_returning(self) -> list[str]:
        """A tenth of the satellites are paused for a third of the fault-free job."""
        row = (5, "pause", ";".join(self._sample_affected()), self._summary["mission_time_s"] / 3)
        return self._write_table("faults.schedule", "returning", FAULT_COLUMNS, row)

    def build_drained(self) -> list[str]:
        """A tenth of the satellites start at the reserve and have neither load nor income."""
        columns = ("satellite", "initial_wh", "allowance_wh_per_orbit", "idle_w")
        reserve_wh = self._scenario["energy"]["reserve_wh"]
        rows = [(name, reserve_wh, 0, 0) for name in self._sample_affected()]
        return self._write_table("constellation.overrides", "drained", columns, *rows)

    def build_all_paused(self) -> list[str]:
        """Every satellite stops for good. The run must say so and exit 3."""
        row = (60, "pause", ";".join(self._names), INDEFINITE_S)
        return self._write_table("faults.schedule", "all_paused", FAULT_COLUMNS, row)


def run_case(run: Path, options: list[str]) -> None:
    """Run, check, print the result and delete the satellites' stores unless something is wrong."""
    exit_status = start_command(run, "run", *options, "--output", run).wait()
    result = summarize_run(run)
    if exit_status:
        result["message"] = read_last_message(run)
    print(json.dumps({"case": run.name, "exit_status": exit_status, **result}), flush=True)
    if result.get("check_violations") == []:
        shutil.rmtree(run / "satellites")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("cases", type=lambda text: text.split(","))
    parser.add_argument("options", nargs="*", help="passed to `run`")
    arguments = parser.parse_args()
    baseline = arguments.output / "baseline"
    if not baseline.exists():
        arguments.output.mkdir(parents=True, exist_ok=True)
        run_case(baseline, arguments.options)
    builder = CaseBuilder(baseline)
    for case in arguments.cases:
        run_case(arguments.output / case, arguments.options + getattr(builder, f"build_{case}")())


if __name__ == "__main__":
    main()

"""Time one job of the wall-clock table in docs/benchmarks.md, and print one JSON line.

    python benchmarks/time_job.py JOB EUROSAT_ZIP [COMMAND]

COMMAND is the `orbital-rebalancer` of the version to time, by default the installed one. Alternate
two versions on an idle machine. The job `resnet` needs torch and huggingface_hub.
"""

import contextlib
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BENCHMARKS = Path(__file__).resolve().parent
SCENARIO = str(BENCHMARKS.parent / "examples" / "orbit.toml")
SEED = "312"
POLL_INTERVAL_S = 0.02
SMALL_FLEET = ["--set", "constellation.planes=10", "--set", "constellation.satellites_per_plane=20"]
RESNET = [
    *("--variant", "resnet", "--variant", "sixty"),
    *("--set", "training.model=plain_resnet18:build_pretrained"),
    *("--set", "training.min_participation=0.9"),  # so that every version has the same trainers
    *("--set", "training.aggregator=orbit", "--set", "training.target_accuracy=0.5"),
]
RUNS = {
    "ocean": [SCENARIO],
    "water_only": [SCENARIO, "--variant", "water_only"],
    "pairwise": [SCENARIO, "--variant", "pairwise"],
    "resnet": [str(BENCHMARKS / "wall_clock.toml"), *RESNET],
}
GRIDS = {"sweep": [SCENARIO], "forecast": [SCENARIO, *SMALL_FLEET]}


def build_arguments(job, command, output_directory):
    output = ["--output", str(output_directory)]
    if job in RUNS:
        return ["run", *RUNS[job], "--seed", SEED, "--check", *output]
    sweep = ["sweep", *GRIDS[job], "--seeds", SEED, "--fixed-start", *output]
    if job == "sweep":
        return sweep
    has_forecast = b"--forecast" in subprocess.check_output([command, "sweep", "--help"])
    return [*sweep, "--forecast"] if has_forecast else ["plan", *GRIDS[job], "--seed", SEED]


def time_command(arguments, progress_path):
    """Return its JSON output, wall-clock time, CPU time, and when each round count appeared."""
    started_s, round_times_s = time.perf_counter(), {}
    with tempfile.TemporaryFile() as output:
        process = subprocess.Popen(arguments, stdout=output, stderr=subprocess.DEVNULL)
        while not (status := os.wait4(process.pid, os.WNOHANG))[0]:
            with contextlib.suppress(OSError, ValueError):
                round_count = json.loads(progress_path.read_text())["round_count"]
                round_times_s.setdefault(round_count, time.perf_counter())
            time.sleep(POLL_INTERVAL_S)
        wall_s, usage = time.perf_counter() - started_s, status[2]
        process.returncode = os.waitstatus_to_exitcode(status[1])
        output.seek(0)
        if process.returncode:
            sys.exit(f"The job exited with {process.returncode}: {output.read().decode()[-500:]}")
        return json.load(output), wall_s, usage.ru_utime + usage.ru_stime, round_times_s


def describe_run(summary, round_times_s, directory):
    """round_s is the mean over the rounds after the first, with all that happens between them."""
    counts = [count for count in round_times_s if count]
    duration_s = round_times_s[max(counts)] - round_times_s[min(counts)]
    with (directory / "rounds.csv").open() as rows:
        sample_counts = [int(row["sample_count"]) for row in csv.DictReader(rows)]
    return {key: summary[key] for key in ("verdict", "round_count", "mission_time_s")} | {
        "round_s": duration_s / (max(counts) - min(counts)),
        "samples_per_round": sum(sample_counts) / len(sample_counts),
        "disk_mb": int(subprocess.check_output(["du", "-sB1", directory]).split()[0]) / 1e6,
    }


def main():
    job, source, *rest = sys.argv[1:]
    command = rest[0] if rest else str(Path(sys.executable).with_name("orbital-rebalancer"))
    common = ["--set", f"data.source={Path(source).resolve()}", "--json"]
    with tempfile.TemporaryDirectory(dir=".") as name:
        directory = Path(name).resolve()
        os.environ.update(
            ORBITAL_REBALANCER_CACHE=str(directory / "cache"), PYTHONPATH=str(BENCHMARKS)
        )
        if job in GRIDS:  # The cells of a grid share the decoded images.
            subprocess.run([command, "validate", *common], capture_output=True, check=True)
        output_directory = directory / "output"
        arguments = [command, *build_arguments(job, command, output_directory)]
        summary, wall_s, cpu_s, round_times_s = time_command(
            [*arguments, *common], output_directory / "progress.json"
        )
        result = {"job": job, "wall_s": wall_s, "cpu_s": cpu_s}
        if job in RUNS:
            result |= describe_run(summary, round_times_s, output_directory)
        elif job == "sweep":
            result |= {key: summary["runs"][0][key] for key in ("verdict", "round_count")}
    rounded = {key: round(value, 2) for key, value in result.items() if isinstance(value, float)}
    print(json.dumps(result | rounded))


if __name__ == "__main__":
    main()

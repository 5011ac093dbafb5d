"""Print the commit log's bytes per satellite and round: log_size.py RUN_DIRECTORY."""

import sys
from collections import Counter
from pathlib import Path

from orbital_rebalancer.records.log import Commit, Genesis, decode_log_record
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.log_guard import read_stored_payloads


def main():
    byte_counts, satellite_count, round_count, trainer_count = Counter(), 0, 0, 0
    for payload in read_stored_payloads(RunDirectory(Path(sys.argv[1]))):
        record = decode_log_record(payload)
        byte_counts[type(record).__name__] += len(payload)
        if isinstance(record, Genesis):
            satellite_count = len(record.levels_wh)
        elif isinstance(record, Commit) and (outcome := record.get_round()):
            round_count += 1
            trainer_count += len(outcome.contributions)
    print(f"{round_count} rounds of {trainer_count / round_count:.0f} trainers")
    for name, byte_count in [*byte_counts.most_common(), ("Total", byte_counts.total())]:
        print(f"{name:12} {byte_count / satellite_count / round_count:7.1f}")


if __name__ == "__main__":
    main()

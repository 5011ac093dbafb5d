"""Several hosts meet the same failures and true rates as one."""

import json

from cluster_support import HOST_COUNT, SCENARIO, build_options, get_outcome, write_faults

SETTINGS = {
    "faults.contact_failure_share": 0.05,
    "faults.ground_contact_failure_share": 0.1,
    "faults.satellite_outage_share": 0.05,
    "faults.bit_flip_share": 0.2,
    "faults.burst_s": 30,
    "training.horizon_s": 300,
    "cluster.failure_timeout_s": 30,  # a stall of the test machine is not a fault
}
ROWS = [
    "0,low_income,sat1;sat7,150,0",
    "20,slow_processor,sat0;sat8,100,0.6",
    "30,bit_flip,sat4;sat8,,",
    "60,slow_link,sat5,100,0.3",
]


def test_three_hosts_give_the_result_of_one_process(start_host, start_launcher, tmp_path):
    settings = SETTINGS | write_faults(tmp_path / "faults.csv", ROWS)
    launchers = [start_host(index, settings) for index in range(HOST_COUNT)]
    arguments = "run", SCENARIO, "--engine", "in-process", "--output", tmp_path / "one"
    launchers.append(start_launcher(tmp_path / "one", *arguments, *build_options(settings)))
    outputs = [launcher.process.communicate()[0] for launcher in launchers]
    summary, expected = json.loads(outputs[0]), json.loads(outputs[-1])
    assert summary["violations"] == expected["violations"] == []
    assert get_outcome(summary) == get_outcome(expected)
    for key in ("round_count", "fault_count", "corrupted_update_count"):
        assert summary[key] == expected[key] > 0

# `check` counted an amendment that no commit knew

A run of `water_only` with random faults failed `check`: the summary had 38 amendments, and the checker 39.

The leader had logged an amendment and failed. Its standby had only the plan, and committed the epoch from that. The amendment later reached
the ground, beside the committed chain. The summary counts the chain, and the checker counted all plans with the epoch's number.

The summary is right, since abandoned entries count in no other figure of the results either, except the energy. The checker now takes the
attempt of the chain's last plan. `tests/protocol/orbit/test_repair.py` has the case.

# The large fleet to its end

`benchmarks/large_fleet.toml` had never finished, and [its rounds took 18 to 69 s](ten-thousand-satellites.md#15000-satellites-on-eight-machines).
The limits are that it finishes on 64 cores with its faults, passes `check`, and has a round every 8 s. A round of `water_only` on three
machines of 8 cores must take 1.5 times less than at 1e7ce313.

The questions, written before the runs on several machines:

1. Why does the round itself take 12 s with 30% of the cores in use? 15,000 processes need 180 GiB, so only eight machines can show that.
2. What breaks after the eighth epoch, at the power loss of a host, and at the job's end?
3. With the changes, how long are the rounds of both jobs?

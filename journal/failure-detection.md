# Ending waits when mission time does not tick

## Problem

A satellite waits for its plan, for its children's reports and for inbound streams. In orbit, a
wait ends when the planned slot passes. Here mission time is virtual, so something else must end
it, without ever mistaking load for failure: 600 processes may share 2 cores, and one of them can
go unscheduled for ten seconds.

The first candidate was heartbeats between neighbours, with the leader closing the epoch.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Heartbeats between satellites | A training step blocks the event loop, so each process needs a thread, and an overloaded host still starves it. Any timeout is too short for 2 cores or too long for a prompt failover. |
| Close the whole epoch on any failure | It cuts every healthy transfer and round at a random wall-clock instant. With 2% of 6,000 satellites failing, nearly every epoch has a failure. |
| Close only the failed node's subtree, by a message down the forest | The UP forest differs from the DOWN forest, so the loss is the UP descendants of all DOWN descendants. Most of them already have the plan and could finish. |
| Receipts return to the sender, so that every wait is a request and its reply | A relay that never got its plan still buffers forever, and admitting streams on arrival makes energy decisions depend on arrival order. |
| **Expiries through the launchers** | Chosen. |

## The design

The launcher is the parent of its satellites, so `waitpid` tells it exactly which are dead or
stopped, whatever the load. A sender learns of a broken link from its socket. Only whole hosts need
heartbeats, and launchers run at a higher priority than satellites. The coordinator counts missed
heartbeats in ticks of its own loop, so its own stalls fail nobody.

Every failure becomes one statement, "A delivers nothing more to B in this attempt". The leader
knows from the plan who waits on whom, and sends an expiry to just those satellites. One that has
no plan yet when its parent expires gives up the attempt and says so, which continues the cascade.

This channel is faster and better informed than a real constellation, so it must not improve
mission time. It only ends waits, and a dead satellite counts as silent only if its parent really
offered it the plan. Deep failures are therefore found layer by layer.

## Results

On 2 cores, `lab.toml` had no false failure in 49 rounds of 11 s median wall-clock time, and gave
the same model as on 32. A fault-free epoch has no heartbeat traffic between satellites at all.

## What was wrong

- **Layer-by-layer discovery was applied to lost hosts too.** With one of five machines down, no
  round committed for four or more epochs: 24, 54, 75 and then 80 of its 120 satellites were
  known to be silent. A host is an artefact of the simulation, so its satellites are now silenced
  at once.
- **A dying launcher's sockets close before the kernel kills its children.** The leader used that
  gap to commit an epoch in which every satellite had failed, so `resume` gave another model in 15
  of 36 kills. A coordinator now kills itself when its own launcher's connection closes: 0 of 36.
- **`TCP_USER_TIMEOUT` alone was thought enough between hosts.** It fires only with unacknowledged
  data, so a connection that waits for the handshake of a host that has lost power never ends.
  Keepalive probes now cover that.
- **An empty log was taken to mean a new run.** `resume` after the log was deleted provisioned
  the stores again and exited 0. Satellite journals beside an empty log now stop the run.

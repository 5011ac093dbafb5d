# Leads about the operator's commands that changed nothing

| Lead | What was tried | Result |
|---|---|---|
| `free-etcd --delete` when only host 0 was restored | A backup at version 2 of a job that finished at 6, the deletion, and `resume` on all hosts | Hosts 1 and 2 exit 1 and name the rollback. Host 0 exits 3 without a summary. The deletion removes the only evidence that host 0 can see, as documented. |
| Ctrl-C during the imports | SIGINT after 0.05, 0.15 and 0.3 s | The first two print Python's `KeyboardInterrupt` traceback, before any command has begun. The third prints the usual line. [Fixed since](bugs/interrupt-during-imports.md). |
| "No round committed in the last N s" understates N | Reading only | The known case is [already fixed](bugs/idle-time-ignores-open-lease.md). |
| A probe of the coordinators' ports | Reading only | The heartbeat process does not know which coordinator leads. It would exclude a working host for a standby's filtered port. [Fixed since](bugs/filtered-coordinator-port-stalls-rounds.md). |
| Library versions differ between hosts | Reading only | The hash of the code includes the versions of `numpy`, `ortools`, `scipy` and `sgp4`. Those of the user's libraries, such as PyTorch, are [excluded by design](run-identity.md), which the manual now says. |

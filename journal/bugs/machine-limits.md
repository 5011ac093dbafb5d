# Limits, host names and locks of ordinary machines

The product had only run as root on one dedicated machine. Eight reports each showed one member of a wider kind.

## Limits

Three places read the machine's size: the run's check read `/sys/fs/cgroup/memory.max`, the image loader the whole machine's
memory, and the worker counts the CPU affinity. Slurm sets its limit on an ancestor of the process's cgroup, so all three missed it.
`base/processes/system_limits.py` is now the only reader. It finds the cgroups through `/proc/self/cgroup` and `/proc/self/mountinfo`.

- `memory.current` was rejected as the used amount, because it includes cached files. A job that has read its data would seem full.
  Anonymous and shared memory count instead.
- `$SLURM_MEM_PER_NODE` counts even without a cgroup, since some sites enforce it by polling. The cost is a refusal at a site that
  does not enforce it. The message names the variable.
- I expected `/dev/shm` to matter, since containers get 64 MiB. It does not: workers use `memfd_create` and anonymous mappings, and
  nothing uses a POSIX semaphore. An output directory on a `tmpfs` does matter, because its files are memory.
- The tests emulate the kernel's files. No real cgroup limit or Slurm job was tried.

## The reserved heap

`reserve_huge_heap` takes 1.6 GiB of address space to save page faults, and crashed when `malloc` failed under `ulimit -v`.
Testing for failure alone would leave the run with no address space for its mappings. The reservation is therefore omitted under any
limit on address space, and with `vm.overcommit_memory = 2`, where each fork is charged for it. It is also omitted with a preloaded
allocator, for which its calls mean nothing: it had taken 2,413 MiB with jemalloc, and 1,605 MiB with tcmalloc.

## Host names

A launcher listened on the address to which its own name resolved. That is 127.0.1.1 on Debian.

| Option | Problem |
|---|---|
| Listen on all interfaces if the name resolves to loopback | A host with two networks can resolve its name to the other network. |
| Always listen on all interfaces | It would widen the exposure of users who gave a private address on purpose. |
| All interfaces for a name, and the address itself for an address | Chosen. Two named hosts on one machine need different ports, or `--bind`. |

IPv6 addresses, and names that have only those, failed everywhere. `transport/addresses.py` now serves the launchers and etcd.
gRPC's own resolver ignores `nsswitch.conf`, so the etcd client selects the C library's. Its trace confirms the selection, but no NIS or mDNS name was tried.

## Locks

Continuing without a lock was rejected. Two launchers in one directory corrupt it, and SQLite needs locks anyway. Lock files made
with `mkdir` were rejected too, because they outlive a killed process, and every `resume` would have to guess whether one is stale.
The error now names the path, the cause and the remedy.

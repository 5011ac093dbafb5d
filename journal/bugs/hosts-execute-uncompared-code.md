# Hosts executed code that they had not compared

## Problem

Two known issues had one cause: hosts learned what the job's code was while the job ran.

- A module that the launcher imported late, or that was imported before the first term, was compared only after it had executed.
- A library's version counted only if an import statement at the top level of a statically imported module named it. A module outside the import path was
  missed if both its absolute and its relative path differed. A data file that the code opened was never compared.

## Fix

The snapshot fixes the modules and the declared files before the handshake (`stored-inputs.md`). The job id covers each module by its name and code. On
several hosts, a module that is not in the snapshot stops the run before it executes.

For the libraries there were three options.

| Option | Verdict |
|---|---|
| Hash all loaded versions into the handshake's token | Rejected. The loaded set differs for harmless reasons: only a host with a cold cache loads the image decoders, and PyTorch imports optional packages if they are installed. |
| Register each version in etcd | Rejected. All hosts may be upgraded between two starts. |
| Send the versions first on each connection, and compare those that both hosts have | Chosen. The error also names the library and both versions. |

## Limits

A file that `input_files` does not list is not compared, because a plug-in's data file cannot be told from its warm cache. A library that only a
satellite imports, by a computed name, is not compared either. An optional library may be absent on some hosts, and is then reliably compared only with
the coordinator's host.

The tests are in `tests/end_to_end/deployment/test_module_comparison.py`.

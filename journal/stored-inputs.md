# Store the job once

## Problem

Every `resume` and every host read the original inputs again, and had to prove that they were equal. That had three costs.

- 46 of the journal's 528 bug files are about detecting changed code and inputs, or about resuming after an upgrade.
- Each corrected reader had to keep its old mistakes for the runs that had started on them.
- Hosts compared late modules through etcd while they executed. An import then blocked on etcd, and the watchdog, the heartbeats and the
  straggler test each needed an exemption for that wait. Three wrong results were still open (`bugs/hosts-execute-uncompared-code.md`).

## Decision

The first start writes `inputs/`, and later starts read only that. The code is in `jobs/`, and in `runs/snapshot_*.py` and
`jobs/stored_inputs.py`.

### The job id is the manifest's hash

The first design had a new field in `Genesis`, with the hash of the manifest's bytes. That cannot be equal on all hosts. Paths differ, and so do
the last bits of computed weights (`bugs/resume-refused-on-other-processor.md`). The job id therefore hashes the part of the manifest that must be
equal, and `Genesis.job_id` already names it. The id is stored and never recomputed, so the aliases for "the id that a later release would
compute" are gone.

For the same reason, the snapshot holds no computed position. A Walker pattern is stored as its satellites' names, and an SGP4 fleet as its
elements. Eclipses and contacts depend on the horizon, so each start computes them, and compares them with the recorded ones as before.

### Which modules to store

| Option | Verdict |
|---|---|
| Every `.py` file on the import path | Rejected. It would publish a `credentials.py` beside the scenario. |
| Every module of each package that is used | Rejected for the same reason. |
| Modules that match the literal prefix of a computed name | Rejected: `"settings_" + name` would match `settings_private.py`. |
| What `import` statements name, and what is executed up to the trial round | Chosen. |

That leaves a module which only the running job loads, by a computed name. The first version stopped the run and asked for `input_files`. But
the previous release ran such code, and on one host nobody gains from the refusal. There the module now joins the manifest when it is first loaded, if its
change time precedes the first start. On several hosts it is refused before it executes, because agreeing on it is the mechanism that this change deletes.

A trial call of the user's policy would find more modules. It was not built, because it costs a whole first plan.

### How to serve them

A finder on `sys.meta_path` misses `runpy` and `spec_from_file_location`, which the existing tests already used. The hook therefore replaces
`PathFinder.find_spec`, `SourceFileLoader.get_code`, `io.open_code` and `open` for the duration of the launch. An audit hook sees every execution,
whatever the loader. It records modules in the first start, and afterwards stops any that is not stored.

An audit hook cannot redirect a read. So declared files are redirected by wrapping `open`, `os.stat`, the directory listings, and the
openers of NumPy and safetensors. If the audit hook sees any other read of an edited declared file, the run stops. Native code raises no event, and needs
`get_input_path`.

### Weights

A PyTorch module can only be rebuilt by calling its factory, which may load an undeclared file. The run stores the flat vector and all other arrays of
the module, and overwrites the factory's values with them. It replaces arrays and never writes into them, since one may map the user's file.

### Hosts

An empty host fetches the snapshot from a running launcher, through the port that serves tensors. Library versions had to leave the
handshake's token for that, since the host does not yet know which libraries the code loads.

## What went wrong

- The first trial round missed a late import. The algorithm's module was first imported inside the trial's child process, so code that asks "am I in a
  fork?" took the other branch. Plug-ins are now imported before the trial, as a satellite inherits them.
- A declared directory first hid its hidden files, although the first start had seen them. They now pass through as undeclared reads.
- The repair of a damaged file failed after the project had moved, because it did not search the moved import directories.

## Cost

Measured on three cores of a machine that other jobs were loading. `run tests/support/connected.toml`, alternately before and after the change, in wall-clock seconds:

| Job | Before | After |
|---|---|---|
| Built-in algorithm, 5 rounds | 6.54, 6.26, 6.07, 5.37 | 6.54, 5.83, 5.25, 5.91 |
| `examples/custom_algorithm.py`, 1 round | 4.76, 4.09, 4.07, 4.43 | 4.46, 3.78, 4.28, 4.02 |

The models were identical, and the difference is within the noise. The steps alone, for `examples/orbit.toml` with EuroSAT and a warm cache, in three repetitions:

| Model | Store (s) | Load the originals (s) | Verify and load the snapshot (s) | Size | Not linked to the cache |
|---|---|---|---|---|---|
| `patch_cnn` | 0.14, 0.06, 0.08 | 0.37, 0.44, 0.33 | 0.40, 0.38, 0.35 | 29.3 MB | 0.4 MB |
| 11 million parameters | 0.21, 0.22, 0.22 | 0.30, 0.31, 0.27 | 0.32, 0.34, 0.39 | 74.6 MB | 45.7 MB |

The cache now holds the images twice: in the decoder's entry, and as the raw arrays that runs link to. Linking the decoder's entry would have made its
format a stored format. A data set that exceeds memory should be decoded straight into such raw files.

# Journal

Each file records one design decision: the problem, the options with their measurements, and the choice.
An entry describes the code at the time that it was written. The [manual](../README.md) describes the present product.

[bugs/](bugs/) has one file for each bug, with its cause, its fix and its test.

## Training

- [training-algorithms](training-algorithms.md): Which federated algorithms there are, and their settings.
- [trainer-tuning](trainer-tuning.md): Tuning FedAvgM fairly for runs with and without moves.
- [shampoo](shampoo.md): The optimizer for slow processors, where a sample costs more than a round's traffic.
- [kfac-input-factors](kfac-input-factors.md): Why `kfac` sends no output factors.
- [growing-kernels](growing-kernels.md): Saving arithmetic with kernels that grow during training.
- [replay](replay.md): Which tiles a round trains on.
- [scarce-tiles](scarce-tiles.md): Training when most classes have few tiles.
- [update-quantization](update-quantization.md): Rounding updates once, so that their sums are exact.
- [broadcast-quantization](broadcast-quantization.md): Broadcasting a model with under three bits a weight.
- [divergence-recovery](divergence-recovery.md): Detecting and undoing divergence without validation accuracy.
- [corrupted-updates](corrupted-updates.md): Discarding an update that has a flipped bit.
- [stopping-rule](stopping-rule.md): When a run stops short of its target.
- [fedbuff](fedbuff.md): The asynchronous baseline.
- [fedbuff-tuning](fedbuff-tuning.md): Tuning the baselines of the example study.
- [ground-training](ground-training.md): Downlinking tiles and training on the ground.
- [fixed-duration](fixed-duration.md): Maximizing the accuracy at a fixed time.

## Users' models

- [pytorch-models](pytorch-models.md): Running an arbitrary PyTorch module deterministically.
- [deep-model-recipes](deep-model-recipes.md): Settings for deep and pretrained models.
- [stock-models](stock-models.md): Standard classifiers with many BatchNorm layers.
- [fine-tuning](fine-tuning.md): Shampoo for pretrained models.
- [cheap-fine-tuning](cheap-fine-tuning.md): Fine-tuning without uplinking the whole model.

## Prediction

- [predictor-form](predictor-form.md): The formula that predicts the rounds to the target.
- [predictor-per-algorithm](predictor-per-algorithm.md): A predictor for each algorithm, and for the user's own job.
- [predictor-refit](predictor-refit.md): Refitting the predictor's constants to whole fleets.
- [online-correction](online-correction.md): Correcting the prediction during a run.
- [coverage](coverage.md): Accounting for the regions that tiles come from.

## Choosing a strategy

- [search](search.md): One search over leaders, algorithms and moves.
- [search-rules](search-rules.md): What each rule of the search gains by itself.
- [random-jobs](random-jobs.md): The search's worst results on random jobs, and their fixes.
- [nine-scenarios-after-fixes](nine-scenarios-after-fixes.md): Whether the bug fixes have delayed the reference scenarios.
- [small-fleets](small-fleets.md): Testing that more of a resource does not delay a small, uneven fleet.
- [ranking](ranking.md): Ranking candidates by their forecasts.
- [roll-outs](roll-outs.md): Pricing candidates with the real scheduler, and correcting them by the measured pace.
- [leader-path](leader-path.md): Which satellites lead in turn, and the tiles that travel with them.
- [pass-deadlines](pass-deadlines.md): Heading for a ground pass that the job may just meet.
- [planning-charge](planning-charge.md): How much mission time a search or a solve is charged.
- [charge-scales](charge-scales.md): How the simulated tiles and model are charged as full-size ones.
- [joint-plan](joint-plan.md): Choosing the algorithm, trainers and moves together. Replaced by the search.
- [one-station](one-station.md): Training through a single ground station. Replaced by the search.
- [move-demand](move-demand.md): An early valuation of a moved tile. Replaced.
- [value-of-moves](value-of-moves.md): An early rule for when to solve for moves. Replaced.

## Routing and scheduling

- [routing](routing.md): Routing several classes over shared links and batteries.
- [regional-solves](regional-solves.md): Dividing a large routing problem into regions.
- [delivery-beside-rounds](delivery-beside-rounds.md): Moving tiles while short rounds use the same links.
- [long-transfers](long-transfers.md): Transfers that take longer than an epoch.
- [round-deadline](round-deadline.md): The aggregation forests and the deadline of a round.
- [round-scheduling](round-scheduling.md): Cut-through relays, stripes and the choice of participants.
- [scheduler-rules](scheduler-rules.md): What each rule of the round scheduler gains by itself.

## Orbits and energy

- [contact-plan](contact-plan.md): Computing the contacts from the orbits.
- [energy-integration](energy-integration.md): Integrating the battery levels.
- [energy-budget](energy-budget.md): Dividing a battery between relaying, training and moving.
- [training-while-others-charge](training-while-others-charge.md): Training in a fleet with unequal incomes.
- [energy-meter](energy-meter.md): Enforcing the job's energy budget with one meter.
- [lease-limits](lease-limits.md): Enforcing that budget with a limit for each lease. Replaced by the meter.
- [true-rates](true-rates.md): Link rates and incomes that differ from the plan.

## Leading from orbit

- [leader-in-orbit](leader-in-orbit.md): The lease protocol, under which a satellite leads.
- [bundle-delivery](bundle-delivery.md): Copies, shared failure records and rerouting of the bundles between the leader and the ground.
- [lease-survival](lease-survival.md): Keeping a lease through failed links and leaders.
- [reports-in-any-order](reports-in-any-order.md): What the leader posts, and what the ground does with late, lost and repeated bundles.
- [resume-under-a-lease](resume-under-a-lease.md): Repeating a seed's result across kills and scheduled faults.
- [repair-within-a-round](repair-within-a-round.md): Collecting the updates that a failure has cut off.
- [leads-of-the-lease](leads-of-the-lease.md): The verdict on each suspected stall of the lease, and why `rings` can miss its target.
- [loss-containment](loss-containment.md): Where failures cost mission time, and what limits the cost.

## Failures

- [failure-detection](failure-detection.md): Ending a wait for a failed node.
- [failure-discovery](failure-discovery.md): Letting nodes discover failures by themselves.
- [failure-shares](failure-shares.md): Describing failures by a share instead of a table.
- [unscheduled-faults](unscheduled-faults.md): Detecting real faults of processes and hosts.
- [process-supervision](process-supervision.md): One supervisor for every child process.
- [leader-replacement](leader-replacement.md): Replacing a leader that runs but cannot commit.
- [tile-restoration](tile-restoration.md): What finds and restores lost tiles in each mode.
- [last-copies](last-copies.md): Recovering tiles from former owners at the end of a run.

## Storage and the log

- [satellite-store](satellite-store.md): A satellite's durable tiles and energy account.
- [durable-files](durable-files.md): When a durable file may be trusted or deleted.
- [file-verification](file-verification.md): What verifies each file before it is used.
- [tile-checksum](tile-checksum.md): The checksum of a tile.
- [tile-references](tile-references.md): Storing initial tiles as references to their images.
- [tensor-store](tensor-store.md): Keeping tensors outside the commit log.
- [tensor-streams](tensor-streams.md): Sending large tensors in pieces.
- [sparse-plans](sparse-plans.md): Keeping plans, reports and log entries small.
- [compaction](compaction.md): Bounding the log, etcd and the satellites' journals.
- [long-moves](long-moves.md): Keeping epochs and `resume` flat while tiles move.
- [etcd-append-path](etcd-append-path.md): Appending large entries to etcd.
- [etcd-restart-rule](etcd-restart-rule.md): When an etcd member may restart from its directory.

## Starting and resuming runs

- [start-decision](start-decision.md): One function that decides every start.
- [run-identity](run-identity.md): What identifies a run.
- [stored-inputs](stored-inputs.md): Storing a job's inputs and code once.
- [results-from-the-log](results-from-the-log.md): Deriving a run's faults and results from its log.
- [converting-older-runs](converting-older-runs.md): Converting a run of an earlier release once.
- [in-process-engine](in-process-engine.md): Running a job in one process.

## Inputs

- [table-reader](table-reader.md): Reading tables from any spreadsheet or locale.
- [image-decoding](image-decoding.md): Decoding images as their writers saved them.
- [image-preparation](image-preparation.md): Resizing, splitting and the synthetic images.
- [image-manifest](image-manifest.md): The user's own images, placement and splits.
- [provisioning](provisioning.md): Giving each satellite its initial tiles. Its cache was replaced by tile references.
- [capture](capture.md): Tiles that are captured during a job.
- [inputs-and-environments](inputs-and-environments.md): Other people's files and installations that failed.

## Experiments and reports

- [grid-runner](grid-runner.md): Running many jobs within a machine's memory and disk.
- [report](report.md): The figures and the map of the HTML report.
- [run-account](run-account.md): One source for all numbers of a run's report.
- [tracking](tracking.md): Sending each model version to the user's tracker.
- [study](study.md): The assumptions and results of the example study.

## Verification

- [history-checker](history-checker.md): The design of `check`.
- [checking-steps-and-forks](checking-steps-and-forks.md): Checking server steps, broadcasts and forks.
- [streaming-check](streaming-check.md): Checking a long run in bounded memory.
- [deterministic-simulator](deterministic-simulator.md): Running the protocol on a simulated network and disk.
- [lease-simulation](lease-simulation.md): Testing the lease protocol.
- [progress-oracle](progress-oracle.md): Failing a seed that stalls in mission time.
- [start-simulator](start-simulator.md): Simulating starts, stops and restored directories.
- [fault-check](fault-check.md): An independent audit of real runs under real faults.
- [promise-audit](promise-audit.md): The list of promises, and their audit with every pair of features.
- [input-trial](input-trial.md): An independent trial of the readers, the result cache and `resume`.
- [review-of-changed-tests](review-of-changed-tests.md): Whether the redesigns weakened the tests that they changed.
- [open-limits-with-tests](open-limits-with-tests.md): Known limits that were reproduced and given a test.
- [input-suspicions](input-suspicions.md): Suspected bugs of inputs and experiments that proved false.
- [store-suspicions](store-suspicions.md): Suspected bugs of the store that got no fix.
- [leads-in-orbit-and-planning](leads-in-orbit-and-planning.md): Suspected bugs of leases and plans that got no fix.
- [leads-of-several-hosts](leads-of-several-hosts.md): Suspected bugs of the commands on several hosts that got no fix.

## Documentation and layout

- [manual](manual.md): Rewriting the manual. [rules/](rules/) has the detailed rules that it omits.
- [newcomer-test](newcomer-test.md): Following the manual without the source, and what that changed.
- [layout](layout.md): Technical names, import cycles and parameter lists, with a table of the renamed terms.

## Benchmarks

- [mission-time-benchmark](mission-time-benchmark.md): Measuring mission time against tuned baselines.
- [final-mission-times](final-mission-times.md): Which runs the published tables rest on, and the partial ones that they omit.
- [mission-times-0.3.0](mission-times-0.3.0.md): The full comparison of policies and algorithms, as version 0.3.0 measured it.
- [planner-benchmark](planner-benchmark.md): Measuring the planner on generated fleets.
- [flower-peer](flower-peer.md): A fair comparison with Flower's simulation engine.
- [baseline](baseline.md): The baseline commit for later measurements.
- [corrected-baseline](corrected-baseline.md): The baseline commit for mission time.
- [correctness-costs](correctness-costs.md): What the bug fixes of release 0.4.0 cost in total.

## Wall-clock time and memory

- [where-the-time-goes](where-the-time-goes.md): A profile of the main job.
- [wall-clock-time](wall-clock-time.md): The first work on the time and memory of a run.
- [serial-work](serial-work.md): The parts of a run that use one core.
- [hop-batches](hop-batches.md): Running the parcels' hops between two epochs together.
- [work-around-the-rounds](work-around-the-rounds.md): The work before the first round and after the last.
- [round-path](round-path.md): A satellite's CPU time and syncs in one round.
- [group-commit](group-commit.md): One sync for a host's debits and one for its client states, and what still limits a run's time.
- [local-step](local-step.md): A training step on very few tiles.
- [sgd-step](sgd-step.md): The kernels of the SGD step.
- [satellite-memory](satellite-memory.md): The private memory of a satellite process.
- [model-workers](model-workers.md): Sharing the work on a large model among the cores.
- [large-model-rounds](large-model-rounds.md): The time and memory of a large model's round.
- [planning-time](planning-time.md): The time of forecasts and of the first plan.
- [check-speed](check-speed.md): The time of `check` and `report`.
- [ten-thousand-satellites](ten-thousand-satellites.md): A run of 10,476 satellites on 70 machines.
- [large-fleet-to-its-end](large-fleet-to-its-end.md): 15,000 satellites with faults on eight machines, and `water_only` on three.

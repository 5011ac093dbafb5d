"""The violation codes. docs/reference/checker.md is generated from their meanings."""

CODE_MEANINGS = {
    "P1": {
        "unplanned-handoff": "A commit hands off tiles that no open transfer of its fork contains.",
        "handoff-not-owned": "The source of a handoff does not own the tiles.",
        "broken-route": "The hops of a transfer do not lead from its source to its target.",
        "handoff-not-sent": "A part of a handed-off tile did not cross every hop of its route.",
        "missing-receipt": "The target issued no receipt for a handoff.",
        "receipt-before-sync": "A node confirmed tiles that it had not stored durably.",
        "stored-other-bytes": "A store confirmed tiles, but read back other bytes.",
        "removed-unreleased-tile": (
            "A store removed its only copy of a tile that no commit had released."
        ),
        "stored-twice": "A store appended a tile that it already held.",
        "delete-before-commit": (
            "A deletion relies on a commit that the satellite cannot have seen."
        ),
        "delete-before-release": (
            "A copy was deleted before the owner had reported the tile intact."
        ),
        "deleted-absent-tile": "A satellite recorded the deletion of tiles that it did not hold.",
        "deleted-owned-tile": (
            "A satellite deleted a tile that it owns, or that a commit then hands to it."
        ),
        "deleted-last-copy": "Without an archive, a satellite deleted its copy of a missing tile.",
        "tile-captured-twice": "Two commits give a first owner to the same tile.",
        "capture-unscheduled": "A commit has a tile that the satellite had not captured by then, "
        "or the initial tiles are not those on board at the start.",
        "capture-dropped": (
            "A report omits a capture that was stored, or that no full store or fault explains."
        ),
        "storage-exceeded": "A satellite held more than its `storage_bytes`.",
        "restored-without-archive": (
            "The ground restored tiles, although `ground.archive` is false."
        ),
        "tile-lost": "A reopened store lacks tiles, and no damage explains that.",
        "unexplained-loss-report": (
            "A commit marks tiles as lost that the satellite or the ground never owned or lacked."
        ),
        "final-store-incomplete": (
            "An owned tile is absent or corrupt at the end, without recorded damage."
        ),
        "checksum-sum-mismatch": (
            "The tiles of a class do not have the checksums that they started with."
        ),
    },
    "P2": {
        "log-malformed": (
            "The log is empty, or an entry is corrupt or names an unknown node or transfer."
        ),
        "broken-hash-chain": "An entry does not extend the entry that it must follow.",
        "entry-out-of-order": "The types or epochs of the entries are in an impossible order.",
        "stale-term-entry": "A coordinator wrote an entry after a later one had been elected.",
        "election-mismatch": "The log and the history disagree about the elections.",
        "appended-entry-lost": "The log lacks an entry that it had confirmed.",
        "version-not-consecutive": "A version is not the previous one plus 1, or has no new round.",
        "round-without-version": (
            "The ground committed rounds that its last version does not contain."
        ),
        "commit-before-arrival": (
            "The ground committed entries or a checkpoint before they had arrived."
        ),
        "leader-without-lease": "A node led without a valid lease, or before that had reached it.",
        "leader-without-state": "A satellite started to lead without having the model.",
        "time-not-increasing": "The time of an entry contradicts the entry or the plan before it.",
        "published-before-durable": (
            "A plan or model left the leader before the log had confirmed it."
        ),
        "wrong-base-model": (
            "A satellite trained from other weights than its plan names, or lacked some."
        ),
        "wrong-server-step": (
            "A round did not apply its sum exactly once, or its version is not the result."
        ),
        "wrong-broadcast": "A broadcast differs from the leader's model by more than its rounding.",
        "wrong-checkpoint": (
            "A checkpoint differs from the leader's model, or from the version made of it."
        ),
        "tensor-file-lost": "A file that the log names is missing, or does not match its hash.",
        "target-not-met": "The run claims its target, but the last three versions do not meet it.",
    },
    "P3": {
        "duplicate-contributor": "The update of one satellite was counted twice.",
        "contribution-not-trained": "No recorded training matches a contribution to a round.",
        "contribution-not-sent": "No chain of messages carried a contribution to the leader.",
        "update-sum-mismatch": "The applied sum is not the sum of the recorded contributions.",
        "tile-trained-twice": "One sample, or one step of FedBuff, contains a tile twice.",
        "trained-unowned-tile": "A satellite trained on a tile that had another owner.",
        "trained-absent-tile": "A satellite trained on a tile that its store did not hold.",
        "trained-before-capture": "A satellite trained on a tile before it was captured.",
        "training-too-fast": "A satellite trained faster than its processor allows.",
        "wrong-buffer": (
            "A step of FedBuff took the wrong updates, or discarded one without a cause."
        ),
        "wrong-staleness": "An update of FedBuff has the wrong base version, staleness or weight.",
        "no-quorum": "Fewer satellites contributed than `training.min_participation` requires.",
        "class-not-covered": "No contributor sampled a class that the plan requires.",
    },
    "P4": {
        "below-reserve": (
            "A battery fell below `energy.reserve_wh`, or a satellite acted while shut down."
        ),
        "energy-refunded": "A record states a higher battery level than the debits leave.",
        "action-before-debit": "A satellite acted before it had debited the energy.",
        "uncharged-repeat": "An action was executed twice, but charged once.",
        "uncharged-energy": (
            "An action drew more energy than was debited, or a commit understates it."
        ),
        "budget-exceeded": "The satellites spent more than `training.energy_budget_wh`.",
        "unmetered-debit": (
            "A satellite debited a parcel or a standby's step that the log does not charge."
        ),
    },
    "links": {
        "unplanned-traffic": "A message lies in no hop of a logged plan.",
        "closed-link": "A message lies outside its contact.",
        "rate-exceeded": "A message is faster than its link's true rate.",
        "link-overlap": "Two messages use the same direction of a link at once.",
        "wrong-nominal-size": "A message is charged for less than its nominal size.",
        "implausible-byte-count": "The real size of a message does not fit its content.",
        "uncharged-ground-time": (
            "The ground stepped, evaluated or trained in less time than it is charged."
        ),
        "wrong-training-charge": (
            "The time charged for training does not follow from its operations."
        ),
        "uncharged-step-time": (
            "A leader or standby took its step too fast, or before the sum had arrived."
        ),
        "uncharged-planning-time": "A decision took effect before its planning time had passed.",
        "processor-overlap": "Two computations of one satellite overlap.",
        "causality": (
            "A node used something before it had arrived, or acted outside its plan's times."
        ),
        "traffic-across-fault": "A message crossed a link that a fault had cut.",
        "action-during-outage": (
            "A satellite acted while a fault or `faults.satellite_outage_share` kept it down."
        ),
        "unreported-knowledge": "A leader used a fact that no delivered report had told it.",
    },
    "records": {
        "history-malformed": "A line of the history is not a valid event, or fails its checksum.",
        "history-incomplete": "A history is absent or truncated, and no failure explains that.",
        "unlogged-plan": "A satellite acted on a plan that the log lacks.",
        "summary-mismatch": (
            "`summary.json`, a table, an inventory or a charge differs from the other records."
        ),
        "fault-mismatch": "The log, the history and the scenario disagree about the faults.",
    },
}
"""By promise and code."""

# Journal

Each entry records a problem, the options that were tried with their numbers, and the result. It describes the code of its time; the [manual](../README.md#documentation) describes today's.
[bugs/](bugs) has one entry for each bug, named by its symptom.

## Design

- [Applied state](design/applied-state.md)
- [Reapplying a transaction as one change](design/apply.md)
- [Deciding presence from pinned request IDs](design/request-pins.md)
- [Proving the verdict: the manual policy and the arbiter](design/arbiter.md)
- [The archive: a copy, or references into the log](design/archive-by-reference.md)
- [Assumptions about Pebble, gRPC and Linux](design/assumptions.md)
- [Atomic restores and reverts](design/atomic-rewinds.md)
- [Putting a dropped restore or revert back](design/dropped-rewinds.md)
- [Retries after a dropped revert has returned](design/past-epochs.md)
- [The order of transactions beside a dropped revert](design/rewind-boundaries.md)
- [Retries of multi-tag transactions after a restore or a revert](design/retries-after-rewinds.md)
- [One scheduler for background work](design/background-scheduler.md)
- [Throughput of backups, and their cost for writes](design/backup-throughput.md)
- [The floor](design/both-sites-floor.md)
- [Reads that require both sites](design/both-sites-reads.md)
- [Write latency during catch-up](design/catch-up-latency.md)
- [Catch-up: log replay or key deltas](design/catch-up-log-or-delta.md)
- [Catch-up: pacing](design/catch-up-pacing.md)
- [Catch-up: spare capacity and the choice of source](design/catch-up-spare-capacity.md)
- [Dense nodes](design/dense-nodes.md)
- [Catch-up: making every transfer finish](design/catch-up-termination.md)
- [Packages of the command line](design/cli-packages.md)
- [A portable client whose router runs in the simulation](design/client-structure.md)
- [One behavior for each command](design/cluster-version-5.md)
- [The cluster version](design/cluster-version.md)
- [Testing the recovery commands together](design/composed-recoveries.md)
- [Cluster files that differ from the cluster](design/configuration-drift.md)
- [Connections: descriptors and withdrawn certificates](design/connection-limits.md)
- [Connection storms](design/connection-storms.md)
- [A consistent point in every mode](design/consistent-point.md)
- [Consistent promotion and reapplication](design/consistent-promotion.md)
- [Founding the controller group, and controllers that lose their disks](design/controller-identity.md)
- [Replacing the controllers](design/controller-recovery.md)
- [States that never converged](design/convergence.md)
- [Counters](design/counters.md)
- [Transactions across shards](design/transactions.md)
- [The protocol between the shards of a transaction](design/transaction-protocol.md)
- [Transactions in snapshots, promotions and the audit](design/transaction-snapshots.md)
- [Checking transactions across tags](design/transaction-checks.md)
- [The CPU of a transfer](design/transfer-cpu.md)
- [Damage in a node's files](design/damage-repair.md)
- [Dropped additions as deltas, and conflicts as a work list](design/deltas-and-conflicts.md)
- [Detached replicas](design/detached-replicas.md)
- [Placement by space and rack, and full disks](design/disk-aware-placement.md)
- [Disk space](design/disk-space.md)
- [Empty directories, foreign volumes and duplicate processes](design/empty-directories.md)
- [One event loop for all sockets](design/event-loop.md)
- [Exports keep the command and its outcome apart](design/exported-commands.md)
- [A compact record for commands without additions](design/plain-command-records.md)
- [The stall of a failover](design/failover.md)
- [One set of fault primitives](design/fault-injection.md)
- [Pairs of faults](design/fault-pairs.md)
- [The change feed inside the cluster](design/feed.md)
- [The consumer of the change feed](design/feed-consumer.md)
- [The history of a change and of a cursor](design/feed-history.md)
- [A rollback that erases a change of voters](design/forgotten-voters.md)
- [Checking histories of millions of operations](design/history-checker.md)
- [Deltas in the history](design/history-deltas.md)
- [The layout of history](design/history-layout.md)
- [A hot shard within the memory budget](design/hot-shard-memory.md)
- [Finding hot shards and keys](design/hot-spots.md)
- [Java and Python clients](design/http-clients.md)
- [Incremental rejoin](design/incremental-rejoin.md)
- [Extending the independent check](design/independent-check-coverage.md)
- [The cost of each interface](design/interfaces.md)
- [Keeping the foreground apart from the rest](design/isolation.md)
- [The cost of async on a busy node](design/async-cost.md)
- [Jobs: changes that span several entries](design/jobs.md)
- [The disk space of jobs](design/job-space.md)
- [Key expiry](design/key-expiry.md)
- [Lookups of absent keys](design/key-filter.md)
- [Splitting the controller, the partition and the store, and one place for timeouts](design/layout.md)
- [What a learner answers to a pre-vote](design/learner-pre-vote.md)
- [Leases across a controller failover](design/lease-failover.md)
- [Lowering async_after](design/lease-release.md)
- [Prefixes, revocation and the access log](design/least-privilege.md)
- [How revoked names reach every process](design/revocation-exchange.md)
- [One budget for the buffers of clients](design/memory-budget.md)
- [Which open bugs are limits](design/limits.md)
- [Deferring recovery markers](design/marker-deferral.md)
- [A ledger of missing writes](design/missing-writes.md)
- [Name lookups apart from dials](design/name-lookups.md)
- [The CPU of a write and of a get](design/node-cpu.md)
- [Splitting the partition from the node](design/node-partition.md)
- [Encrypted backups in object storage](design/offsite-backups.md)
- [Ordered scans without a tag](design/ordered-scans.md)
- [Scans beside transactions](design/scans-beside-transactions.md)
- [Work that grows with overload](design/overload-feedback.md)
- [Overload](design/overload.md)
- [Requests that wait for a lock](design/lock-waits.md)
- [Several threads in a node](design/parallel-steps.md)
- [The peak of writes](design/peak-throughput.md)
- [Placement and switchover](design/placement.md)
- [A planned stop keeps its protection](design/planned-stop.md)
- [A device that drops unflushed writes](design/power-loss.md)
- [A promotion adopts removed nodes and replaced disks](design/promotion-adoption.md)
- [Amending a disproved verdict](design/promotion-amendments.md)
- [One plan for a promotion, whatever crashes](design/promotion-plan.md)
- [Whoever has the data can be promoted](design/promotion-quorum.md)
- [What a promotion can prove](design/promotion-verdict.md)
- [One prompt voter, and a hedge](design/prompt-voter.md)
- [The proxy, and the cost of gRPC and HTTP](design/proxy.md)
- [Raft core](design/raft-core.md)
- [Faults and invariants of the random recoveries](design/random-recoveries.md)
- [The backlog of an outage as runs](design/ranges.md)
- [Read latency](design/read-latency.md)
- [Deletes between a promotion and `reconcile apply`](design/reconcile-deletes.md)
- [Reapplying transactions across shards](design/reconcile-multi-tag.md)
- [The speed of `apply`](design/apply-speed.md)
- [Reconcile restores whole transactions, however late](design/reconcile-whole-transactions.md)
- [Each write crosses the link once](design/relay.md)
- [The cost of a removal](design/removal-cost.md)
- [Removing a large shard's writes](design/removal-in-steps.md)
- [Removed writes stay in the shard](design/removed-writes.md)
- [The export of removed writes is a pipeline](design/removed-writes-export.md)
- [Repair at real size](design/repair.md)
- [The clock that expires request IDs](design/request-id-clock.md)
- [Writes before other work](design/request-priority.md)
- [Throughput of a restore](design/restore-throughput.md)
- [Versions and request IDs after a restore](design/restore-versions.md)
- [Nodes tell a retired store of its retirement](design/retirement-notice.md)
- [A lease against retired nodes](design/serving-lease.md)
- [Request IDs and transactions in a restore or a revert](design/rewinds.md)
- [How far rollback detection goes](design/rollback-detection.md)
- [What a copy of a store must do before it votes](design/moved-stores.md)
- [One linear runbook, and commands that stop waiting](design/runbook-commands.md)
- [The node's runtime](design/runtime.md)
- [A shard without an intact replica](design/salvage.md)
- [What a skipped entry affects](design/footprint.md)
- [The second voter of a forced shard](design/second-voter.md)
- [Never abandoning a shard's last copy](design/shard-coverage.md)
- [Staying in sync through a real 3 s drop](design/short-link-drops.md)
- [The cost of a sweep and of CI](design/simulation-cost.md)
- [A third voter represents the primary site](design/site-representative.md)
- [Slow and silent nodes](design/slow-and-silent-nodes.md)
- [Throttled nodes](design/throttled-nodes.md)
- [Backups of one snapshot, incremental backups and revert](design/snapshot-backups.md)
- [Snapshot times when clocks differ](design/snapshot-clock-skew.md)
- [The position of a snapshot](design/snapshot-position.md)
- [What occupies a node's disk and memory](design/space-accounting.md)
- [The stalls of a cut and of a drop](design/stall-floor.md)
- [A status that claims no more than the replicas hold](design/status.md)
- [The table of stores](design/stores.md)
- [The switchover: checks, deadlines and its exposure to a link cut](design/switchover.md)
- [Reliability of the tests with real processes](design/test-reliability.md)
- [Scheduling of the tests and of CI](design/test-scheduling.md)
- [A temporary third voter](design/third-voter.md)
- [The recovery token](design/token.md)
- [Unfinished work](design/unfinished-work.md)
- [The upgrade to cluster version 3](design/upgrade-to-version-3.md)
- [The log as the value store](design/value-log.md)
- [Reading values from the log and from value files](design/value-reads.md)
- [Evidence that machines can supply for a verdict](design/verdict-evidence.md)
- [Write-ahead log](design/write-ahead-log.md)
- [The write buffer as the memtable](design/write-buffer.md)
- [The write path](design/write-path.md)
- [A shorter manual](design/manual.md)

## Runs and reviews

- [The tail on an aged store](runs/aged-store.md)
- [Benchmark runs](runs/benchmark-runs.md)
- [Catch-up: measurements](runs/catch-up-measurements.md)
- [Runs of the fault scenarios](runs/fault-scenario-runs.md)
- [A fifth review of changed checks and code](runs/fifth-review.md)
- [The final check of cluster version 5](runs/final-check.md)
- [The final check of cluster version 6](runs/final-check-version-6.md)
- [Runs of the independent check](runs/independent-check-runs.md)
- [The last seeds and scripts of cluster version 6](runs/last-sweeps-version-6.md)
- [The national run](runs/national.md)
- [Following the manual as an operator](runs/operator-review.md)
- [What delays writes in an outage on two cores](runs/outage-latency.md)
- [Published figures, with their commits](runs/published-figures.md)
- [Review of the recovery fixes](runs/recovery-review.md)
- [Every change of cluster versions 2 to 5](runs/release-details.md)
- [Eight seeds of 33ddf2a](runs/seed-sweeps-liveness.md)
- [Safety failures in the sweeps of cluster version 3](runs/seed-sweeps-safety.md)
- [What the sweeps of new seeds found](runs/seed-sweeps.md)
- [First runs on separate machines](runs/separate-machines.md)
- [A dead node among six](runs/six-nodes.md)
- [A sixth review of changed checks and code](runs/sixth-review.md)
- [Measurements of cluster version 2](runs/version-2-figures.md)
- [Every timed run of cluster version 3](runs/version-3-runs.md)
- [Where the time goes on 60 machines](runs/where-the-time-goes.md)
- [Where the time goes in cluster version 6](runs/where-the-time-goes-version-6.md)
- [What the fixes of cluster version 6 cost](runs/version-6-costs.md)
- [The memory budget at larger sizes](runs/memory-budget-at-larger-sizes.md)

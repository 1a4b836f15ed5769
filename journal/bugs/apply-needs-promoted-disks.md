# `dr reconcile apply` failed once the promoted disks were replaced

**Found by** a model-run independent test of recovery.

**How it showed.** After a failback and the replacement of the secondary site's disks, `apply` found no promotion report in a healthy cluster.

**Cause.** Only the disks that took part in a promotion store its plan, and `apply` required it.

**Fix.** Without such a disk, `apply` takes the cluster and the generation from the nodes. The export itself says what must precede a transaction, and the shards find the conflicts.
Copying the plan to every later disk was rejected: it grows with the shard count, and `apply` seemed to need none of it. [It does](apply-without-plan-misses-outdated-export.md).

**Elsewhere.** `dr resume-writes` uses the same fallback. `dr report` and a new export still need the plan; a disk rejoins only after its export or a confirmation.

**Test.** `TestApplyAfterPromotedDisksAreReplaced`.

**Cost.** Without the plan, an export of the promotion before the last is a `later_promotion` conflict in every shard.

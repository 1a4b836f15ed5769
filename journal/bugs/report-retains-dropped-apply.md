# The report called a write retained whose `apply` was dropped

**Found by** a model-run independent test of recovery.

**How it showed.** `dr reconcile apply` restored a write behind a cut link, and a retry was acknowledged with its first version. A second promotion dropped it, and `retained_versions` contained that version.

**Cause.** The ranges assumed that versions increase along the log. A reapplied write has a version of the previous generation.

**Fix.** With its log, a survivor reports the position that `apply` has reached in it. The ranges omit the versions from there, or from the last one that the earlier promotion kept, to the start of the next generation.
The record of a consistent promotion therefore has its first removed version.

**Elsewhere.** A consistent promotion that removes the `apply` shortens the ranges too. It reads the pages of a large shard up to that `apply`, if the shard has decided a transaction after the point. `dr recover` and `dr import` read the position as well.
A position that is unreadable, or lost in a salvage, leaves the ranges inexact for reapplied writes.

**Test.** `TestReportDecidesVersionsOfReappliedWrites`.

**Cost.** The earlier promotion must have run under cluster version 4. A survivor reads up to two records for each replica.

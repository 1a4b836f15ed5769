# `dr import` omitted a dropped transfer from `unproven`

**Found by** a model-run independent test.

**How it showed.** A transfer that was acknowledged in sync was absent after `dr import --confirm-data-loss`, and `unproven` was empty.

**Cause.** The list had only commands with `Writes`. It omitted steps, reapplications and the commits of jobs.

**Fix.** The [footprint](../design/footprint.md) selects the entries. A part is listed once, for an unproven prepare or commit. The commit's keys come from the log or the stored intent.

**Test.** `TestUnprovenWritesIncludeEveryKindOfWrite`.

**Cost.** None. The commit of a job is listed without its keys.

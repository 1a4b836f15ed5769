# A total outage fired only a warning

**Found by** a model-run review.

**How it showed.** With every process down, only `TwinkvProcessDown` fired.

**Cause.** Every critical rule reads series that only a running storage node exports.

**Fix.** `TwinkvClusterDown` fires when the job has targets and none exports `twinkv_controller_reachable`.

**Elsewhere.** The loss of the controllers alone fires `TwinkvControllerUnreachable`.

**Test.** "a total outage is critical" in deploy/prometheus/alerts_test.yml.

**Cost.** None.

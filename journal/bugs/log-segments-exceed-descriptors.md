# Retained log segments exceeded a low descriptor limit

**Found by** a model-run independent test of the storage engine.

**Symptom.** With a limit of 256 descriptors, 900 MiB of puts ended a node with `EMFILE`, and so did every start.

**Cause.** The engine retained up to 1,024 open segments, whatever the limit was.

**Fix.** Segments have a quota of a sixteenth of the limit. Above it they are cleaned, and at twice the quota without pauses.

**The same mistake elsewhere.** Connections already had quotas. Tables and value files still stay open, about five for each GB, so the limit bounds a node's
data as the deployment guide says. A node beyond that starts once the limit is raised.

**Test.** engine: `TestRetainedLogSegmentsStayWithinLimit`.

**Cost.** Below 16,384 descriptors, values leave the log earlier.

# `node purge` failed on a lock directly after a rejoin

**Found by** a model-run review.

**How it showed.** The step of the runbook that follows `dr rejoin` failed with "directory is in use".

**Cause.** The node keeps the quarantined store open for 10 s after its last use.

**Fix.** The command waits up to 15 s for the locks, and only then reads the status on which it decides.

**Elsewhere.** `dr reconcile` precedes the rejoin in the runbook, and `node rebuild` needs a stopped node.

**Test.** `TestPurgeKeepsUnexportedWrites`, which no longer repeats the command.

**Cost.** A refusal for a store that stays locked takes 15 s.

# `maintenance end` alone did not reset the wait before sync-recover

**Found by** a model-run independent test.

**Symptom.** After several link outages the cluster stayed in async on a healthy link, although the manual says that the command resets the doubled wait.

**Cause.** The handler returned "already set" before it cleared `UnplannedAsyncCount`.

**Fix.** Without a maintenance, the command clears only that count.

**Test.** `TestMaintenanceEndAloneResetsRecoverDelay`.

**Cost.** One controller entry, in an existing format.

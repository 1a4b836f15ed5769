# Retries succeed falsely after a revert that version 5 has resolved

**Found by** a model-run independent test, with three seeds of a random workload.

**How it showed.** Version 5 resolved a dropped revert with `--apply`. After the upgrade, the retries of the writes that it had removed were replayed as successes.

**Cause.** That resolution stores no rewind, so the request IDs of the removed writes look intact.

**Fix.** Open.

**Test.** None: the simulation cannot run a resolution of version 5.

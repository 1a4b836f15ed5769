# `node purge` advised `--confirm-data-loss` for a refused certificate

**Found by** a model-run independent test.

**Symptom.** On a server with only its own certificate, the documented command failed, and with `--identity` of the node it advised to confirm a data loss.

**Cause.** The check needs the operator role, which the manual did not say. Each error of the check counted as a possible only copy.

**Fix.** A refused permission names the needed certificate and gives no such advice, and the manual names it too. The node's own certificate still cannot run the check.

**Test.** `TestPurgeAdvisesNoDataLossFlagForRefusedCertificate`.

**Cost.** None.

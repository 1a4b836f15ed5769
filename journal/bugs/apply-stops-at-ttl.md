# `dr reconcile apply` stopped midway at a key with a ttl

**Found by** a model-run independent test of the operator's tools.

**How it showed.** The promoted site had cluster version 2, and the export had keys with a ttl. `apply` put back 19 of 100 writes, and failed with `code=invalid`.

**Cause.** The check before the first command did not look for a ttl, which that version refuses.

**Fix.** It does now, and names the cause and `upgrade finalize`.

**Elsewhere.** Conditions on unwritten keys need version 4 or held writes, and the same check covers them.

**Test.** `TestClusterVersion2RefusesExportWithTTLBeforeApplying`.

**Cost.** Below cluster version 4, `apply` reads each file once more.

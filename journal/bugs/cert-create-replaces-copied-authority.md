# `cert create` replaced a copied `ca.crt`

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** A failed first run left `.incomplete`. The directory later held only a cluster's `ca.crt`, and the next run overwrote it.

**Cause.** The marker did not say which authority its run had created.

**Fix.** The marker contains that authority's random name. A certificate with any other name ends the first run.

**The same mistake elsewhere.** Nothing else reads the marker.

**Tests.** ca: `TestMarkerOfFailedCreationReplacesNoCopiedAuthority`.

**Cost.** None.

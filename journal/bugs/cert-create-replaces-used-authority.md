# `cert create` replaced an authority that was in use

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** A failed first run left `.incomplete`. The directory later held a cluster's certificates without `ca.key`, and the next run overwrote
`ca.crt` and the operator's files.

**Cause.** The marker and the missing key counted as proof that the authority had signed nothing.

**Fix.** Any other certificate in the directory ends the first run, and the marker is removed.

**The same mistake elsewhere.** Nothing else reads the marker.

**Tests.** ca: `TestMarkerOfFailedCreationReplacesNoAuthorityInUse`.

**Cost.** After `cert issue` between the two runs, the operator's certificate needs `cert issue` too.

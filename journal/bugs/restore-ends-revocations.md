# A restore into a new cluster made revoked certificates valid again

**Found by** a model-run independent test.

**How it showed.** A revoked operator read the restored keys and changed the settings. The list had existed only in the lost cluster.

**Cause.** A backup had no settings.

**Fix.** The manifest has the revoked names and the cluster's name. A restore into a cluster of that name revokes those of the whole chain before it writes a key, whatever `--as-of` and `--prefix` select. It refuses, before any change, if the caller or a member has one. A revocation after the last backup cannot be known, and must be repeated.

**Test.** `TestRestoreRevokesNamesOfBackup`.

**Cost.** Format version 8 for a manifest with revoked names, which earlier programs refuse. It is written from cluster version 6 on, and whenever no controller leader can tell the version. One more status call for each backup.

# `dr reconcile` failed if its user could not read the directory of stdout

**Found by** a model-run independent test of the fixes to reconcile.

**How it showed.** Run as the service user, with stdout redirected into the operator's private directory, the command exited with 1 after the whole export.

**Cause.** It opened that directory to sync the file's name.

**Fix.** Without permission, it syncs the file system through the open descriptor.

**Elsewhere.** No other command syncs a file that it has not created.

**Test.** `TestExportIsSyncedWithoutAccessToItsDirectory`.

**Cost.** That sync also waits for other files of the file system.

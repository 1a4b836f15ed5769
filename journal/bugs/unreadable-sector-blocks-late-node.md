# An unreadable sector in a quarantined store blocks a late node (open)

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A node that missed a promotion starts, and reads of the state of any of its quarantined stores fail permanently with `EIO`.
- **Symptom.** A shard with two intact replicas does not resume, and `dr readmit` is refused, even if that store is from after the promotion or has no replica of the shard. If the node had offered the store before a restart, it keeps its grant, and `dr import` is refused too.
  Each of the three cases repeated in 2 of 2 runs, and none without the fault or before [the retry of failed reads](failed-read-hides-quarantined-store.md).
- **Cause.** `loadFencedStore` returns `disk.ErrReadFailed` for any source and without a retry limit, before the offer and before the release of a grant.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueUnreadableSectorKeepsImportGrant`.

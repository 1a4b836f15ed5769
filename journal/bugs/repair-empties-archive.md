# A repair emptied the archive that lagging replicas needed

**Found by** seed 6009392 of the random simulation, and listed as a suspected loss by a model-run independent test of this journal.

**Symptom.** Two replicas were down. The other two repaired each other, and then both lost one key. The returning replicas could get neither the entries nor an
image, and only a salvage that deleted the key ended that.

**Cause.** Installing an image replaced the archive and the entries in memory, although the damage was elsewhere.

**Fix.** A repair keeps the archive, unless its last failed read still fails. It also archives the entries in memory that the image covers.

**The same mistake elsewhere.** The other callers of `discardArchive` are covered by `bug-transient-read-error.md`, or follow a confirmed salvage. A trim at
`max_archive_size` before any damage is known stays: two intact states hold those entries then, and the disk is finite.

**Test.** sim: `TestRepairKeepsArchive`.

**Cost.** Damage in an archived entry that nobody has read yet causes a second repair. The effects of the kept entries are not known after the image, so
`dr reconcile` takes them from another replica, or merges them as before.

# The earlier export ignores a delete that the later export has put back

- **Found by** an independent model-run test of [the exports of two promotions](bug-version-3-applies-two-exports-twice.md), on real processes.
- **Symptom.** Each export had a transaction that required and deleted the same version of a key. Under cluster version 4, the second export and then the first restored both, and exited with 0. The other order restored one.
- **Cause.** `recordOverlap` records only the writes that may be in both exports. The version of a later put is a conflict by itself, but a reapplied delete leaves no tombstone.
- **Open.** No fix was tried. The later export could record its deletes for the earlier one.
- **Test.** sim: `TestKnownIssueEarlierExportIgnoresReappliedDelete`.

# The earlier export ignores a condition that the later export has put back

- **Found by** an independent model-run test of [the fix for reapplied deletes](bug-earlier-export-ignores-reapplied-delete.md), on real processes.
- **Symptom.** The first export made a key with a `ttl` permanent, on the condition of its version. The second required that the key was absent, after its expiry. Under cluster version 4, the second export and then the first restored both, and exited with 0. The other order restored one.
- **Cause.** From the code: `recordLaterDelete` covers only writes. A reapplied condition leaves neither that record nor a tombstone for `checkClientConditions`, and an expiry is no conflict.
- **Open.** No fix was tried. The later export could also record the keys that it requires to be absent.
- **Test.** sim: `TestKnownIssueEarlierExportIgnoresReappliedCondition`.

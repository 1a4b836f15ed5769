# A salvage deletes the keys of a dry run

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** A shard has not yet applied, or replays after a restart, the entries of `dr reconcile apply --dry-run`, and the position of `apply` is damaged on every replica.
- **Symptom.** The salvage lists and deletes the intact keys of those transactions, and `apply` then lists them as `progress_lost`. A list above 4 MiB prevents the salvage. All 20 keys were deleted in 2 of 2 runs, and none without the dry run. In one run with 50,000 keys, the salvage was refused, because its list had 9.4 MB.
- **Cause.** From reading: `listAccesses` ignores `Reapplication.IsDryRun`, so `resolveRefusedCommand` treats the keys of a dry run as possibly written.
- **Fix.** A dry run lists no key and no request ID.
- **Elsewhere.** The withheld transactions and the queries of `apply` are dry runs too.
- **Test.** `TestSalvageKeepsKeysOfDryRun`.
- **Cost.** None.

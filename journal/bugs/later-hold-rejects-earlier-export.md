# The hold of a second promotion made `apply` list the whole first export

- **Found by** a model-run independent test of [an earlier fix](apply-overwrites-expired-write-after-version-3.md), which caused it.
- **Symptom.** In a restored cluster of version 3, after a second promotion with `--hold-writes`, 200 of 200 puts of the first export were `writes_not_held`. The conflicts outlasted `upgrade finalize`.
- **Cause.** The check before the run accepted any hold, although clients had written between the promotions.
- **Fix.** Only the hold of the export's own promotion counts. Otherwise `apply` refuses to start, and succeeds after the finalization.
- **Elsewhere.** The check for conditions and unconditional deletes under cluster version 3 had the same mistake, and has the same fix.
- **Test.** test/sim: `TestVersion3ApplyRefusesEarlierExportDespiteHeldWrites`.
- **Cost.** Such an export needs the finalization, [unless no client has written to its shards](version-3-refusal-blocks-interrupted-transaction.md).

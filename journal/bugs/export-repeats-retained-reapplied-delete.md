# An export repeated a delete that the promotion had retained

- **Found by** `TestRandomRetriesAroundDroppedReverts`, in one of 100 seeds.
- **How it showed.** `apply` put a delete back as the last write of a shard, and the other site received it. A second export, from the history, had that delete again. A client had meanwhile written the key, so it was a conflict, whose resolution erased that write.
- **Cause.** A reapplied write keeps its old version, so the export took every key of the last retained epoch.
- **Fix.** The record of a reapplied transaction has the version of its entry, which now decides.
- **Test.** `TestExportOmitsRetainedReappliedDelete`.

The same run found a resolution that executed a transfer after the revert which had removed it. After two promotions, the revert's conflict in the transfer's home had the epoch of the other export. The transfer is now compared with a conflict of its own export. Only the random test covers that.

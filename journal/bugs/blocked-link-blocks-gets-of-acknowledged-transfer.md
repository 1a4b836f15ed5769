# Gets of an acknowledged transfer time out while async is blocked

- **Found by** a model-run independent test.
- **How it shows.** Under the manual policy, the link is cut right after a multi-tag transaction. Gets of its keys time out until the link returns or async is forced.
- **Cause.** The answer follows the votes. The decide and the resolves then need the secondary site, and a get waits for them.
- **Open.** The value is known, but its version is not: it is that of the entry that writes the part, which has not committed. These options were rejected by reasoning.

| Option | Obstacle |
|---|---|
| Return the value with the version of the vote, or of the uncommitted entry | A later get has another version without a write in between, and a condition on the first fails falsely |
| Give the written keys the version of the vote | Snapshots, exports and the feed derive the order and the epoch of a write from its version, and concurrent additions end in another order than their votes |
| Commit decides and resolves in one site | They follow uncommitted writes in the same log, and a promotion would drop a version that a sync read has returned |
| Answer only after the resolves | Three commits for each transaction instead of one. The same keys would time out, because of the transactions that are then unacknowledged |

- **Test.** `TestKnownIssueManualPolicyBlocksGetsOfAcknowledgedTransfer`.

# A consistent promotion deleted an acknowledged part

Random recovery 97000569 had a transfer that was acknowledged in async during a stalled switchover. Its home was still led by the old primary site, which was then promoted. One part was
still an intent. The promotion deleted that intent, and no export had it, so `apply` listed `parts_missing`.

The export of unwritten parts assumed that the disks of the lost site have the last records of every shard. During a switchover, a shard can commit in the promoted site alone.

| Case | Correction |
|---|---|
| The lost site's replicas of the home lack the attempt, so it counted as aborted | Records that are behind the committed part of the promoted log prove nothing |
| Only the promoted site has the intent. With an undecided home, the whole transaction was omitted silently | A removal stores the intents that it deletes, except those of a home. `apply` uses one only if another export has a part of its transaction, so an attempt that never committed is no conflict |

Storing the intents of homes too was rejected: the lost site may have aborted such an attempt, and its export would not say so.

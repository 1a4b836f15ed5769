# Reapplying a transaction as one change

**Problem.** `dr reconcile apply` wrote the parts of a large transaction, and the commands of a revert, to live keys. Reads saw the first parts. Snapshots, `dr resume-writes` and
the shard's own refusal of clients each inferred "unfinished" from records among the request IDs, which a salvage or the export of a later promotion could hide. Seven known issues had that cause.

**Decision.** Package `storage/reapply` validates parts and then installs them. A small transaction does both in one entry, and a large one is a job of package `staging`.
The validation under the job's lock is as exact as that of one entry, so a large transaction no longer needs held writes.

| Question | Chosen | Rejected, by argument only |
|---|---|---|
| Where the position is | The shard's record, with the classes of records that exist. A salvage of a shard without conflicts then loses nothing | A record of its own kind, which damage could still remove alone |
| Records of single keys | Go types over the stored form of version 4 | A new stored form. A shard can have millions, so the conversion would itself be a job |
| When old progress is converted | In the shard's first new reapplication entry | An entry in every shard at the finalization, although almost none has progress |
| Old entries | A frozen copy of the rules. 400 random logs give the same results and checksums as the release | Shared rules with version flags, which could then never change |
| A revert of several transactions in an old export | One tentative transaction, followed by its members with the revert's writes refused | A dry run first, which a client's write can outdate. Refusing the whole range, which loses the clients' transactions in it |
| A transaction deleted from a file | Each line names its predecessor, and the shard stores the gap | A record for each transaction. A checksum, which cannot say which one is missing |

**Measurements.** Real processes with 64 shards and held writes, on a machine with a load average of 50 to 75 on 32 cores. The release and this design alternated, three runs each.

| Export | Release | Now | Longest get of that shard, now |
|---|---|---|---|
| 199,950 transactions of two keys | 20.4, 20.7, 23.0 s | 14.7, 13.6, 13.5 s | 0.03 s |
| One of 200,000 keys and request IDs | 27.1, 22.8, 31.1 s | 8.5, 7.7, 7.7 s | 0.81 to 0.89 s |
| One of 2,000 values of 100 kB | 11.0, 10.1, 11.2 s | 7.4, 5.9, 5.7 s | 0.80 to 1.15 s |

The release delayed no get by more than 0.15 s, so the lock is a cost. The command now parses each file fewer times, and no longer previews a large transaction. Those gains were not measured separately.

**What failed.**

- A third promotion's marker deleted the tombstones that a running job had yet to read. The marker now keeps them, and the state has three generations.
- A file with one request ID on each of 60,000 lines took a slot for each, and each lookup read all slots. That locked the shard for minutes. A repeated request is now stored once.
- Merging overlapping exports before their classification kept an outdated copy instead of the current one.

**Left.** `dr resume-writes` looks for the interrupted run of an earlier release only if the last promotion was below version 5. Snapshots from an apply of version 3 are still judged by size.

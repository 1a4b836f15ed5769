# What occupies a node's disk and memory

## Disk

`bench/outage-disk.sh` showed 4.4 to 4.9 times the live data and history in sync, against a target of 1.5. A temporary build logged the size of each tree and the referenced
bytes of the extents every 3 s. These are means in MB, of one run each of `payment-retention` on a busy machine: 4 nodes, 200 shards, a cache of 32 MiB, 10 s of history.
The three rows of values are record counts times 670 bytes.

| | 9,000 operations/s, 200,000 records, seconds 180 to 300 | 4,500/s, 500,000 records, seconds 480 to 720 |
|---|---|---|
| Live values | 134 | 335 |
| Values of 10 s of history | 40 | 20 |
| Values of expired history | 222 | 112 |
| The rest of the extents: logged keys and headers, padding, dead values | 176 | 135 |
| Index of the data | 16 | 38 |
| Indexes of the history | 48 | 24 |
| Request IDs, still growing | 50 | 62 |
| Current and spare log segments | 44 | 37 |
| Unfinished outputs and obsolete files | 23 | 9 |
| Total, and its range | 753 (642 to 885) | 772 (713 to 867) |
| Ratio of the mean, with the script's divisor | 4.0 | 2.0 |

**Wrong guess:** that the log and the request IDs explain it. They are an eighth. The largest part is history that stays for 67 s on average instead of 10: a shard raises its history
start once a minute, and the undo records are merged once a minute. Without the log and the IDs, the two columns solve to 1.18 times the live records plus 116 s of puts. Two points do
not test that model. By it, a ratio of 1.5 needs live data of about 10 minutes of puts; the script's stores hold 6 to 16 s. The factor for the history in `docs/internals/storage.md` is
computed, not measured: 1.3 for the log, and 120 bytes of index.

Both minutes stay. Their cost does not grow with the data, and shorter ones would cost merges in every cluster with a short retention.

### History that was never due

A full merge of the history was due after one second for each MiB of its tree. Above 1 MiB/s, or about 16,000 replaced values a second on a node, that delay grows faster than time passes.
Records then expired only in a tier merge that reached the oldest run, and each of those comes eight times later than the last.

| Option | Result |
|---|---|
| Compute the delay from the oldest run only | Not built: at 4 MiB/s it keeps five times the history |
| Merge after each growth by a quarter | Not built: it rewrites the tree five times while nothing expires, in the first hour and in an outage |
| Limit the delay to a fifth of the time that the history covers | Chosen. That time grows while an outage or a backup holds the history, so useless merges become rarer |

One run each at 36,000 operations/s, with 200,000 values of 100 bytes and a cache of 128 MiB, for 225 s:

| MB, from second 100 on | Before | After |
|---|---|---|
| Undo records | Up to 269; one expiry, at 180 s | 48 to 136; one each minute |
| Change records | 286 and growing; no expiry | 51 to 133 |
| All files, mean and peak | 1,197 and 1,533 | 923 and 1,130 |
| Written in the whole run | 5,098 | 5,291 |

The cost in peak throughput was not measured.

### A third voter

[Its growth beyond `max_archive_size`](removal-in-steps.md) is [intended](third-voter.md): the limit once lost a shard. With one primary voter dead, 400 MB of puts left 385 MB on the third
voter. 120 s after the voter's return, on an idle cluster, it had 63 MB of current and spare log segments. That delay is the idle flush.

## Memory in `disk-error`

The scenario compares resident memory 7.5 and 15 s after a node stops, and measured 1.249 to 1.269 against its limit of 1.25. **Wrong guess:** that the larger headroom of 21a8c0a caused it.
af52ba6 has 1.313, and in the traced nodes neither build collected within that window. The write buffer's untouched capacity, 123 MB for each segment, counts as live heap, and the headroom
takes minutes to fill at 2 MB/s. Seven nodes allocated 116 MB in the window, of which 49 MB stayed live: mostly entries for the stopped node, until the next checkpoint, and the write buffer's indexes.

A smaller headroom would cost throughput at the peak. Instead, a process that allocates without collecting now collects by time, for at most 0.2% of the time. Four runs gave
1.111, 1.149, 1.111 and 1.115. The first three ended with 542 to 573 MiB instead of 634.

# A later report called a lost write with a skipped state ID retained

**Found by** a model-run independent test of the [gap of state IDs](old-disks-reuse-state-ids.md), on real processes.

**How it showed.** Disks that had forgotten 37 outages were promoted without one shard, and skipped the IDs from 107 on. `dr import` brought that shard back, with a write of state 112.
A second promotion lacked the shard again. Its report listed 1 to 106 and the IDs after the gap, and said that writes with any other ID are retained.

**Cause.** The lists omit each gap, on the assumption that the first report had settled all of its writes. An import carries such writes into the next generation.

**Fix.** A skipped range is possibly missing whenever the ID just below or just above it is. The summaries and the table name it as a range.

**Elsewhere.** An amendment also stopped below the gap. It now names the range, which matters after a false `--highest-acked-state-id`.

**Test.** `TestLaterReportOmitsSkippedStateIDs`.

**Cost.** A program that reads the JSON report must apply that rule to `skipped_state_ids`. The range can be named although no write had such an ID.

# What the recovery redesign still lacks

The README lists the open bugs. These are the unfinished parts, with what is known of each.

| Part | State |
|---|---|
| Jobs | `ChangeGuard` and `deleteFreeEpoch` are dead code. Rewinds, superseded ranges and tombstones are still stored among the request IDs |
| The ledger of missing writes | `ApplyCoverage` knows only the last promotion's removed writes, which probably explains the entry that stays `exported`. The release of removed writes has only unit tests. Nobody has looked at the dashboard after each step |
| Random recoveries | They do not yet assert I16 and I17, or kill each command at every step. On 9f11050d, seed 290 wiped the only current replica with data, and the model did not predict the export's exit code 1 |
| Unexplained failures under load | `TestSimultaneousDialsConverge` once counted a third connection, and `TestProxyCallsSucceedWhileNodeHangs` failed once |

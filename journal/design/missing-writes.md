# A ledger of missing writes

**Problem.** After a promotion and a rejoin the status said that every acknowledged write was in both sites, with thousands in neither, and advised a purge of their
disks. Only the export of the last promotion was recorded, and `node purge` inferred other recoveries from audit text.

**Choice.** The controllers store facts about each recovery, and derive its state. The options below were rejected by argument, not by measurement.

| Option | Why not |
|---|---|
| Store the state, and let each command advance it | An amendment or a returning disk must take it back, in any order |
| Close it when any `apply` finishes | The file may be an earlier export, or part of one |
| Identify an export by the last transaction of each shard | 20,000 numbers for each export, in a record that is never trimmed |
| Hash the file | The order of the lines depends on that of the directories, and operators split files. A sum of line hashes allows both |
| Let the latest export decide | Old copies of all disks look complete. The largest complete one decides, and returning disks are compared with it |
| Reopen an applied record at every forced recovery | Its files may be long gone, and an acceptance would count every write as discarded. Only an apply in a state above the last confirmed sync state is withdrawn |
| Set `degraded` | Rolling restarts wait for that flag, and a past loss does not make them unsafe |

**Cost.** An upgraded cluster with an earlier recovery shows `unknown` until an export and an apply, or an acceptance. `apply` reads its files once more.

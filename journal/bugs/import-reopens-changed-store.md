# `dr import` continued from a store that had changed during the command

- **Found by** a model-labelled review of [the same bug in a grant](grant-imports-replaced-store.md), and reproduced on real processes.
- **Trigger.** A store is replaced by an earlier copy, for example by a mount, after the command has read its logs and before it sends the shards.
- **Symptom.** The command exited 0 without a confirmation, and 50 of 51 sync writes were absent.
- **Cause.** It reopens each store, and holds no lock in between. Neither the import nor its salvage compared the log with the chosen one.
- **Fix.** Both load a replica through `reopenedStore`, which compares the replica ID and the last entry. The shard is not imported, and the error asks for a repetition, which plans again.
- **Elsewhere.** A late node imports through the same code, so it now makes that comparison under a controller of cluster version 3 too, unless it restarts.
- **Cost.** A salvage loads each log twice.
- **Test.** sim: `TestImportRefusesLogThatChangedAfterPlanning`.

# Epochs fell after a forced recovery

**Found by** a model-run independent test of backup.

**How it showed.** After `dr recover`, an incremental backup lacked 40 of 80 keys or kept dropped values, and a published snapshot changed.

**Cause.** The forced entry had the epoch of the lagging survivor. Later snapshots of the dead nodes therefore stayed valid, and their epochs were used again.

**Fix.** The command takes the highest epoch and state ID of all survivors, after an answer of the controllers. The forced entry skips a sixteenth of the
unused epochs of that state: 10 months of snapshots at the highest rate. The existing checks then expire every earlier snapshot of the shard, and copy it whole.
The survivors' highest epoch alone is not enough, because the dead nodes can have been the majority of every shard.

**Elsewhere.** `dr import` had the same fault, and has the same fix. A promotion starts a generation, which is part of each snapshot's identity. A shard that resumes
after a promotion has prevented every snapshot of that generation.

**Test.** `TestForcedShardContinuesAfterEveryPublishedSnapshot`; mutations `forced-epoch` and `import-epoch`.

**Cost.** One more request to each node. No stored format changes.

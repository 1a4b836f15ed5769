# Restores in place made every later backup unrestorable

**Found by** a model-run independent test of the operator's tools.

**How it showed.** After 56 runs of `restore --prefix … --overwrite --known-version V` with one small V, backups still exited with 0, but no new cluster accepted them: their versions left no unused range.

**Cause.** With that flag, a restore always raised the versions above its own last record, by four to five generations.

**Fix.** In the backup's own cluster it raises nothing if every shard has already passed the range of V. A raise that would leave room for fewer than 16 restores into new clusters is refused before any change, and the restore then works without the flag.

**Test.** `TestRestoresInPlaceLeaveVersionsForLaterBackups`.

**Not fixed.** A cluster that has already used up its range needs `export` and `import`.

# The scrub missed a zeroed log block, and `inspect --verify` damaged history

**Found by** a model-run independent test of the storage engine.

**Symptom.** A block of a live value in a retained log segment read as zeros, and no alarm or repair followed. `inspect --verify` exited 0 for a store with an
unreadable replaced value.

**Cause.** The scrub accepted every sector of zeros as unused. The command read only keys, request IDs and archived entries.

**Fix.** Within the used part of a segment, zeros are valid only as the padding of a batch, and sequences must not fall. The second rule also finds most lost writes to
a reused file. The command also reads the history and the effects of entries.

**The same mistake elsewhere.** Tables and value files have a checksum of the whole file.

**Tests.** wal: `TestZeroedSectorIsDamage`. sim: `TestInspectFindsDamagedHistory`.

**Cost.** `inspect --verify` takes longer by the size of the history.

# A blocked shard failed the writes of healthy ones

**Found by** a model-run independent test of the byte window. No release had this bug.

**Symptom.** Under the manual policy, both secondary replicas of a shard had been down for 12 s. Beside 4 MB/s of puts to it, 139 of 200 small puts to other shards of its leader failed.

**Cause.** The blocked writes filled the node's byte window, which then admitted only 512 KiB per second. All shards share the queue in front of it.

**Fix.** The window omits a write that is accepted while no voter with data in the other site receives the shard's entries.

**Elsewhere.** The window of request counts grows with the running requests. A leader without a majority accepts no write, and a both-sites write leaves the window before it waits for the floor.

**Test.** `TestBlockedShardDoesNotFillByteWindow`.

**Cost.** One search of the shard's members per write; not measured. The omitted writes are bounded by the request count and the node's 512 MiB.

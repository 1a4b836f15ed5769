# A shard map restored the previous `max_write_stall`

**Found by** a model-run independent test of the corrections to the servers and clients.

**Symptom.** The setting was lowered to 5 s during a link cut, and the primary site then hung. A proxy's first put took 4.5 s, and the later ones up to 9 s.

**Cause.** Failed requests make the client fetch the map. Only the cut-off site answered, and the client adopted its setting although its map was not newer.

**Fix.** A map that is not newer can only lower the value.

**The same mistake elsewhere.** A forwarding node uses its own setting. A cut-off node, or a client that has heard no other since the change, cannot know the new value.

**Tests.** router: `TestOnlyNewerShardMapRaisesMaxWriteStall`.

**Cost.** Nodes of earlier releases put no value in their responses, so their clients learn a higher one with the next change of the map.

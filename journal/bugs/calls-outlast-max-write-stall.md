# Calls outlasted `max_write_stall`

**Found by** a model-run independent test of the clients.

**Symptom.** A read with `as_of` took longer than 10.5 s. After the setting was lowered to 3 s, a running proxy still waited 9 s.

**Cause.** The search for the snapshot and the read each had a deadline. A client learned the setting only with a shard map, and a change of settings
announces none.

**Fix.** A server gives both steps one deadline. A node sends the setting on each stream connection, before its first response and after a change. The
client adopts it, also for the call that got the response.

**The same mistake elsewhere.** A scan's page already had one deadline, and a forwarding node reads its own settings. The commands and the Go client
expose the search as a request of its own. A client that has heard from no node since the change uses the previous value.

**Tests.** server: `TestAsOfSearchAndReadShareOneDeadline`. client: `TestRunningClientFollowsMaxWriteStall`.

**Cost.** A new stream frame, sent only to a client that sets a bit of the tag. Earlier servers ignore that bit.

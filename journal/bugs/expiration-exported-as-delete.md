# An export had expirations as deletes of clients

**Found by** a model-run independent test of key expiry.

**How it showed.** Clients created new sessions after a promotion, and `dr reconcile apply` refused unrelated payments as `key_changed`.

**Cause.** The history did not tell an expiration from a delete. One expiration command names many keys, so it also joined their transactions into one.

**Fix.** The history marks expirations, and merged and removed transactions omit them, as an export of log entries always did. The promoted shard expires those keys by itself.

**Elsewhere.** A merged transaction also had the retained deletes of the epoch in which it starts. It now takes only the changes after its first entry. A merge without history still deletes expired keys, but it needs held writes anyway.

**Test.** `TestExpirationIsNoConflict` and `TestRemovalOmitsExpirations`.

**Cost.** The mark needs cluster version 4, and no space.

# `backup`, `revert` and `import` failed while a fenced site still ran

**Found by** a model-run independent test of the clients.

**Symptom.** After a promotion, `backup` and `revert` retried for 60 s in the old generation. Half of all imports claimed that the promotion had happened during them.

**Cause.** They took their generation from the first shard map, which a fenced node also serves.

**Fix.** Such a map is marked, and those commands ask the next endpoint. `import` takes its generation from a read that has succeeded.
A fenced node keeps serving the map, because it may be a client's only way to the addresses of the promoted site.

**The same mistake elsewhere.** `restore` and `export` share the first function. The Go client follows a promotion with its first failed request.

**Test.** e2e: `TestBulkCommandsIgnoreFencedNodes`.

**Cost.** One read for each import.

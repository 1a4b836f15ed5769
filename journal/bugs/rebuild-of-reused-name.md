# `node rebuild` took a removed node for the stopped one

**Found by** a model-run independent test of operations.

**How it showed.** Two nodes that had the names of removed ones were stopped and rebuilt at once. Both commands passed, and shards lost both primary replicas.

**Cause.** The check waits until the status shows its node as down. A removed node with the same name always is.

**Fix.** The check ignores removed nodes.

**Elsewhere.** The controller prefers the member when it looks up a name, and `node drain` matches the state too.

**Test.** `TestRebuildIgnoresRemovedNodeWithSameName`.

**Cost.** None.

# A paused Python or Java client executed a write after its final rejection

**Found by** a model-run independent test.

**How it showed.** A worker was paused during a commit with its own request ID. Another one repeated the ID in async, and got a final rejection. After a promotion the first resumed, and applied the write.

**Cause.** On `recovery_token_changed` the client took the new token and went on. That error is all that stops a call whose rejection the promotion has dropped.

**Fix.** A commit goes on only with a generated ID that no other object has. Otherwise it fails, as in Go, and the next commit has the new token.
That also holds without an attempt of unknown outcome, because a first attempt can wait at a hung node until after the promotion.

**Test.** The cases from "with the caller's request ID, only the next commit takes the new token" on in clients/test/cases.json, for both clients, alone and in a batch.

**Cost.** With the caller's ID, the commits that span a recovery fail once, and so does the first one of a client that was idle during it.

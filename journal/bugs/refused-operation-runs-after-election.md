# A refused `node remove` could run after a controller election

**Found by** a model-run review of the journal, and reproduced in the simulation.

**How it showed.** The operator got a refusal, and the node was removed: either a delayed copy of the request reached the next leader, or the refusal was delayed until the node had sent the request there.

**Cause.** Only the refusing leader remembered its answer.

**Fix.** Each copy of a request names the term of the one leader that may run it. The node ignores a refusal from a term below the highest that it has addressed.

**Elsewhere.** All operator actions share this path. A timeout says that the action may still take effect. Within one term, a leader remembers its last 64 answers.

**Test.** `TestDelayedRequestDoesNotRunInLaterTerm` and `TestDelayedRefusalDoesNotHideRemoval`.

**Cost.** Two protobuf fields that earlier binaries ignore. The node and the controllers need the new binary.

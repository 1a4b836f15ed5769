# The replay of a success was exported as a rejection

**Found by** a model-run independent test.

**How it showed.** After two promotions, a payment whose only retry had been answered with success was a `retried` conflict, whose action is `--discard`.

**Cause.** A replica recorded only that an entry wrote nothing. The export relied on the success to take precedence, which it does not if it has a conflict.

**Fix.** The effect record tells a final failure from a replay, and from an entry that met a lock or held writes. A record of version 5 still counts as a rejection, which gives a conflict.

**Test.** `TestReplayIsNoExportedRejection`.

**Cost.** One byte in the effect record of such an entry.

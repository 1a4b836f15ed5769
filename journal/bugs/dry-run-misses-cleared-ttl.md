# A dry run of `apply` listed false `out_of_bounds` conflicts

**Found by** `TestRandomCommandsReturnWithKeysOfOldSite`.

**How it showed.** In 3 of 200 seeds, the dry run listed conflicts that the real run did not have.

**Cause.** A transaction put a key with a `ttl` and then without one. The dry run kept it as expiring, and so added the next debit to zero.

**Fix.** The last put or delete of a key decides whether it expires.

**Test.** `TestDryRunFollowsPutThatClearsTTL`.

**Cost.** None.

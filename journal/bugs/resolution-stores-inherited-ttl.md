# A resolved addition gave a permanent key the `ttl` of an earlier value

**Found by** a model-run independent test.

**How it showed.** A dropped addition without a `ttl` had inherited that of its counter. A client then put a permanent value in sync. After `dr conflicts resolve --apply`, that key expired.

**Cause.** The export had only the expiry of the sum, which the resolution took for that of the command.

**Fix.** An exported addition says whether its expiry is the command's or the counter's, and a resolution drops the latter. For an earlier export or conflict, `--apply` fails with `value_unknown` unless the counter still has the same expiry.

**Test.** `TestResolutionsExecuteRandomCommands` and `TestResolutionRefusesUnknownExpiryOfEarlierExport`.

**Cost.** The field `expiry_of` on each exported addition with one tag.

# A rejection counted as final once the secondary members were removed

**Found by** a model-labelled reading. A simulation confirmed it.

**How it showed.** Behind a cut link, a shard changed its leader, and both of its secondary disks were retired. Its rejections then no longer said that a promotion may revive an earlier attempt,
although the secondary site knew nothing of the retirement and still had its logs.

**Cause.** The leader required the confirmation of each member in the other site, which holds trivially for none.

**Fix.** At least one such member must confirm the term. A new leader also needs that if only its layout has a node in the other site.

**Elsewhere.** If one secondary member has confirmed and the other is removed, a promotion without the first can still use the log of the second. That needs a missing node, which the report names.

**Test.** `TestRejectionStaysRevivableWithoutSecondaryMembers`.

**Cost.** During a rejoin, the rejections of a leader that was elected before its shard had secondary members also count as revivable, until those members have caught up.

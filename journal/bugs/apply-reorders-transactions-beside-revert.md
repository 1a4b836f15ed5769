# `apply` reordered the transactions beside a prefix revert

**Found by** a model-run independent test. It was a regression of [the atomic return of reverts](../design/dropped-rewinds.md).

**How it showed.** Clients credited 100 with a multi-tag transaction and then withdrew it, while another prefix was reverted. After `apply` the balance was 100, without a conflict. 20 reverts left 19 wrong keys.

**Cause.** The multi-tag transaction followed the revert in one shard, so it returned after it. The withdrawal preceded the revert in another, so it returned before it.

**Fix.** The boundary of a revert in each shard is closed under dependencies ([design](../design/rewind-boundaries.md)). `resolve` had the same fault.

**Tests.** `TestRandomInterleavingsBesideRevertsKeepTheirOrder` and `TestRandomInterleavingsBesideRevertsResolveInTheirOrder`.

**Cost.** See the design.

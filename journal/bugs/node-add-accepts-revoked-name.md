# `node add` accepted a revoked name

**Found by** a model-run independent test.

**How it showed.** The node was `up`, got 30 of 64 shards, and never caught up.

**Cause.** `cert revoke` refused the name of a member, but nothing checked the other order.

**Fix.** `Roster.AddNode` refuses the name. That also covers the additions that a rejoin repeats.

**Test.** `TestNodeWithRevokedNameIsNotAdded`.

**Cost.** None.

# A shard whose followers could not reach each other counted as protected

- **Found by** a model-run independent test.
- **Symptom.** Behind a cut link, the path between a shard's two followers failed. The status had `unprotected_shard_count=0`, and after the failure of the leader's node 8 of 8 puts failed.
- **Cause.** A heartbeat listed only the sender's peers in the other site, so the leader presumed every connection within a site.
- **Fix.** A heartbeat lists the steady peers of both sites, and from cluster version 6 the leader presumes none. Earlier binaries ignore the further IDs.
- **Test.** `TestStatusOfDisconnectedFollowersInOneSite`, and the mutation `status-follower-connection`. The simulator's status checker now requires a connected successor too.
- **Cost.** One byte in each heartbeat for each neighbor in the sender's site. A new third voter counts as protection only once it has been in contact with the other follower for 400 ms.

# One full disk refuses the puts of all its shards (open in a site of two)

- **Found by** model-run reviews of this journal and of operations.
- **Symptom.** Another program fills the disk of one node. Every shard with a replica there refuses puts, although stopping that node restores them.
- **Cause.** That is the [rule of the reserve](../design/disk-space.md#reserve): a replica that misses puts also misses the deletes that would free its disk.
- **Attempt.** A node that had been full for 5 s announced itself as failed, while all its neighbors were reachable and had room. The put then succeeded, but all four `TestExhaustedDisk`
  simulations failed. The node never received the deletes, so it never returned. Its shards stayed one failure from stopping, or from having no copy in the secondary site. It was not kept:
  it gives up a copy of acknowledged writes without an operator, in order to avoid a refusal that loses nothing.
- **Not built.** Moving the replicas away keeps every copy. It needs a third node with room in that site and a balancer that knows the free space, and puts fail until each copy ends.
  An operator gets that result with `node drain`.
- **Test.** sim: `TestKnownIssueOneFullDiskRefusesPuts`.
- **Larger sites** now [route around it](../design/disk-aware-placement.md).
- **Untried for two nodes.** Below one reserve, a replica that is behind blocks no put and still catches up through deletes. A full node could fall behind on purpose. It would then alternate between
  catching up and falling behind, with a failover each time, until its backlog no longer fits.
- **Also not built for two nodes.** The node could withdraw while its partner has space, and return once the partner's data would fit. The partner is not short of space, so it keeps deleted values for `history_retention`.
  Deletes would then free the full disk after an hour instead of a minute, with one copy in that site meanwhile.
- **Second attempt, undone** (a49ffd31). A node whose store was under half of the used space withdrew in a site of two nodes too, since the remedy then needs no deletes. A model-run independent test found that it could not
  catch up when a second fault needed it, so gets and deletes stopped too. Behind a cut link it also withdrew every 17 s, and stalled all shards for 2 s each time. That was worse than the refusal.

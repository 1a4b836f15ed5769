# A promotion undid a successful `upgrade finalize`

**Found by** a model-run independent test of operations.

**How it showed.** The link failed just before the command, which exited 0. The promoted site had the earlier cluster version, and refused exported writes that had a ttl.

**Cause.** The leader answered once the controllers of the primary site had the version.

**Fix.** Nodes report the cluster version that they have made durable, and the leader answers once a majority of each node set has. After 10 s the command fails and says so. The primary site uses the new version meanwhile.

**Elsewhere.** Other operator actions behind a cut link are lost with the primary site too, but no export depends on them.

**Test.** `TestFinalizationWaitsForSecondarySite`.

**Cost.** The command needs the link. One protobuf field.

# Node ID 65535 crashed every controller

**Found by** a model-run independent test of operations.

**Symptom.** After `node add` with the highest documented ID, each controller panicked as soon as it led.

**Cause.** A slice that is indexed by node ID had the length `ID+1`, computed in 16 bits.

**Fix.** The length is computed as an `int`.

**Elsewhere.** The other slices by node ID (peers, neighbors and stripe outboxes) convert first. The development cluster adds one to its highest ID, but starts at 1.

**Test.** `TestSecondarySnapshotAcceptsHighestNodeID`.

**Cost.** None.

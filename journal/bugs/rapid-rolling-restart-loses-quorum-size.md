# A rapid rolling restart without controllers lost the quorum size

- **Found by** a model-run independent test of 004bf543.
- **How it showed.** Without controllers, six nodes restarted with no pause between them, and then two stopped. 24 of 24 gets failed. With a pause of 1 s or 3 s, all succeeded.
- **Cause.** A restarted node learned the quorum size of its [lease](../design/serving-lease.md) only at its first renewal. By then every peer that knew it had restarted too.
- **Fix.** `tryPeerAdmission` takes the largest quorum size of the answers that admit the node.
- **Test.** `TestNodeLearnsQuorumSizeAtPeerAdmission`.

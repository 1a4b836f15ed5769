// Package failover is the operator's side of forced recovery: what every procedure needs to reach the storage nodes and to
// classify their answers. It needs no controller.
//
// A Coordinator reaches nodes only through a Caller, so the simulation runs the same code as the CLI. ProbeCluster returns a
// ClusterView, RunStep executes one step on several nodes, and ReadPlan returns the last promotion's plan with its amendments.
//
// The procedures are in the packages below this one:
//
//   - promotion fences the primary site and promotes the secondary one, with a verdict from package proof.
//   - shardrecovery continues shards that have lost their majority, from running nodes or stopped stores.
//   - reconcile exports the writes that a recovery has dropped, and applies them again through package reapplier.
//
// Package participant is the storage node's side, and failoverpb has the messages between the two. Packages lineage and
// verdict, which the controllers use too, are in internal/recovery.
package failover

package node

import "github.com/puvela/twinkv/internal/node/repair"

// GetRepairManager returns the owner of the node's damaged replicas, which serves the steps of a salvage.
func (n *Node) GetRepairManager() *repair.Manager { return n.partition.GetRepairManager() }

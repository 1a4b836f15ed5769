package node

// IsApplyingWrites reports whether a replica has applied a command in the last one or two seconds.
func (n *Node) IsApplyingWrites() bool {
	return n.store.HasRecentCommand(n.GetSnapshotCatalog().GetNewest().Epoch)
}

package node

// IsApplyingWrites reports whether a replica has applied a command in the current epoch or the one before it. Those last
// about a second each.
func (n *Node) IsApplyingWrites() bool {
	return n.store.HasCommandSince(max(n.GetSnapshotCatalog().GetNewest().Epoch, 1) - 1)
}

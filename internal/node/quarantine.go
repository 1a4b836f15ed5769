package node

// ForgetQuarantinedStores clears Options.HasQuarantinedStore.
func (n *Node) ForgetQuarantinedStores() { n.options.HasQuarantinedStore = false }

package devcluster

import (
	"context"
	"fmt"
	"net"
)

// getFilterTarget returns the link emulator's address, and the cluster's own nftables table.
func (c *Cluster) getFilterTarget() (host, port, table string) {
	host, port, _ = net.SplitHostPort(c.manifest.Link.Address) // Start wrote a valid address.
	return host, port, "table ip twinkv_chaos_" + port
}

// DropPackets discards the packets to and from the link emulator's port, so that TCP retransmits and backs off.
// It needs root. The rules outlive the cluster unless PassPackets is called.
func (c *Cluster) DropPackets(ctx context.Context) error {
	host, port, table := c.getFilterTarget()
	// The input hook drops silently; the output hook would return an error to the sender.
	return runTool(ctx, "nft", fmt.Sprintf("add %s { chain input { type filter hook input priority 0; "+
		"ip daddr %s tcp dport %s drop; ip saddr %[2]s tcp sport %[3]s drop; }; }", table, host, port))
}

// PassPackets removes the rules of DropPackets, if there are any.
func (c *Cluster) PassPackets(ctx context.Context) error {
	_, _, table := c.getFilterTarget()
	return runTool(ctx, "nft", "add "+table+"; delete "+table)
}

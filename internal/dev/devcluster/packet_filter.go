package devcluster

import (
	"context"
	"fmt"
	"net"
)

// getFilterTable returns the cluster's own nftables table.
func (c *Cluster) getFilterTable() string {
	_, port, _ := net.SplitHostPort(c.manifest.Link.Address) // Start wrote a valid address.
	return "table ip twinkv_chaos_" + port
}

// DropPackets discards the packets to and from the link emulator's port, so that TCP retransmits and backs off.
// It needs root. The rules outlive the cluster unless PassPackets is called.
func (c *Cluster) DropPackets(ctx context.Context) error {
	return c.DropSomePackets(ctx, c.manifest.Link.Address, 100)
}

// DropSomePackets is DropPackets for a random percentage of the packets of one listening address.
func (c *Cluster) DropSomePackets(ctx context.Context, address string, percent int) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	table := c.getFilterTable()
	// The input hook drops silently; the output hook would return an error to the sender.
	return runTool(ctx, "nft", fmt.Sprintf("add %s { chain input { type filter hook input priority 0; "+
		"ip daddr %s tcp dport %s %s; ip saddr %[2]s tcp sport %[3]s %[4]s; }; }",
		table, host, port, fmt.Sprintf("numgen random mod 100 <= %d drop", percent-1)))
}

// PassPackets removes the rules of DropPackets and DropSomePackets, if there are any.
func (c *Cluster) PassPackets(ctx context.Context) error {
	table := c.getFilterTable()
	return runTool(ctx, "nft", "add "+table+"; delete "+table)
}

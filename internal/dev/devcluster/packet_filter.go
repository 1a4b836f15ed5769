package devcluster

import (
	"context"
	"fmt"
	"net"
	"strings"
)

// getFilterTable returns the cluster's own nftables table.
func (c *Cluster) getFilterTable() string {
	_, port, _ := net.SplitHostPort(c.manifest.Link.Address) // Start wrote a valid address.
	return "table ip twinkv_chaos_" + port
}

// DropPackets discards the packets to and from the link emulator's port, so that TCP retransmits and backs off.
// It needs root. The rules outlive the cluster unless PassPackets is called.
func (c *Cluster) DropPackets(ctx context.Context) error {
	host, port, _ := net.SplitHostPort(c.manifest.Link.Address)
	return c.dropAtPorts(ctx, host, []string{port}, 100)
}

// DropSomePackets is DropPackets for a random percentage of the packets on the current ports of the process pid.
func (c *Cluster) DropSomePackets(ctx context.Context, pid, percent int) error {
	host, _, _ := net.SplitHostPort(c.manifest.Link.Address)
	sockets, err := readToolOutput(ctx, "ss", "--tcp", "--numeric", "--processes", "--no-header", "src", host)
	if err != nil {
		return err
	}
	var ports []string
	for line := range strings.Lines(string(sockets)) {
		if strings.Contains(line, fmt.Sprintf(",pid=%d,", pid)) {
			ports = append(ports, strings.TrimPrefix(strings.Fields(line)[3], host+":"))
		}
	}
	return c.dropAtPorts(ctx, host, ports, percent)
}

func (c *Cluster) dropAtPorts(ctx context.Context, host string, ports []string, percent int) error {
	portSet := "{" + strings.Join(ports, ",") + "}"
	table := c.getFilterTable()
	// The input hook drops silently; the output hook would return an error to the sender.
	return runTool(ctx, "nft", fmt.Sprintf("add %s { chain input { type filter hook input priority 0; "+
		"ip daddr %s tcp dport %s %s; ip saddr %[2]s tcp sport %[3]s %[4]s; }; }",
		table, host, portSet, fmt.Sprintf("numgen random mod 100 <= %d drop", percent-1)))
}

// PassPackets removes the rules of DropPackets and DropSomePackets, if there are any.
func (c *Cluster) PassPackets(ctx context.Context) error {
	table := c.getFilterTable()
	return runTool(ctx, "nft", "add "+table+"; delete "+table)
}

// Package placement decides which nodes hold each shard. It is deterministic and performs no I/O.
//
// A copyset is a pair of primary nodes and a pair of secondary nodes. The nodes of a pair are in different
// racks whenever the site has more than one. Each primary node of a copyset leads half of its shards, always
// with the same secondary voter; in sites of the same shape, a node has one secondary voter for all its shards.
//
// # Placement and repair
//
// Each shard has two replicas in each site, in different racks. Nodes are paired within a site, and scatter_width is the
// number of partners of each node. A site with an odd number of nodes has at least 2.
//
// With 30 nodes, the widths 1, 2 and 4 give 15, 30 and 60 pairs. Two failed nodes of a site then share shards in 3, 7 and
// 14% of cases, and they share 1/15, 1/30 and 1/60 of the shards.
//
// Repairs and added nodes create further pairs. Rebalancing gives the nodes of a site equal shares, within two limits:
//
//   - A rack holds one replica of each shard. It takes the second only if that fits nowhere else, which the status reports.
//
//   - A node's replicas take at most half of its space above disk-low, or 1.1 times its site's average fraction if that is
//     more.
//
// If the racks forbid every direct move to a node below its share, replicas move in a chain through other nodes.
//
// Replicas move without leaving sync: a shard's leader adds the new replica, waits for it to catch up, and only then drops
// the old one. An unreachable replica stays a member until another one in its site is current and the shard has two current
// copies, or until its node is removed or gets a new disk. A node receives at most 32 replicas at a time. While the cluster
// is in sync and every node is up, the controller also evens out replicas to within 2% of the site's mean, and leaders to
// within 5% between partners.
//
// "twinkv status" follows a repair or a drain: "Operation rebuilding replicas: 412 of 1333 done, about 9m10s left". The new
// replicas go to all nodes of the site. They are copied from the lost node's partners and, in sync mode with a link budget
// of at least 128 MiB/s, from the other site too. The sources together aim at 360 MB/s, and each sends at most 90 MB/s.
// Most data of a primary node comes from the secondary site. The default scatter_width gives nine sources, and a width of 1
// gives three. A node that has declared itself slow receives only the replicas that have no other destination. Rebalancing
// moves none to it until it recovers.
package placement

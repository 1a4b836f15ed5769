// Package liveness detects failed, slow and restarted peers. It performs no I/O and reads no clock.
//
// Storage nodes and controllers share Contact, a timeout on the last message of a peer, and SchedulingMonitor, which
// keeps a paused or starved process from suspecting its peers.
//
// Storage nodes add the Detector:
//
//	heartbeat.go  the message, and the handshake that proves that packets flow in both directions
//	peer.go       what the heartbeats of one peer have said
//	detector.go   turns that into a membership.Health
//	slowness.go   whether this node is itself much slower than the others of its site
//	lateness.go   whether its late heartbeats are a fault or a random cluster
//	throttling.go whether it gets less CPU time than they do
//
// # Probes and limits
//
// Nodes that share shards exchange a heartbeat every 100 ms on a connection of its own. It echoes the peer's last
// heartbeat, so a one-way cut is detected at both ends. A probe also makes a round trip every 300 ms on the connection of
// the Raft messages. Once one is 300 ms late, probes follow every heartbeat and carry 10 KiB: first within the site, and
// across the link only if none of those returns. A peer in its site that has no late probe then pads one probe across the
// link every 250 ms, as a link check. If that returns while the node's own probe across the link still has no response, the
// node sends each neighbor there an MTU probe of 10 KiB, once a second, on the connection of the heartbeats. The echo of a
// later heartbeat proves its loss, so a delay never counts as one.
//
// Each rule has a condition, a limit and a reaction:
//
//   - No heartbeat. Limit: 600 ms. Reaction: The peer is unreachable. Its shards elect leaders in one batch; learners
//     replace its secondary voters.
//   - No heartbeat from one punctual peer, while others are heard and none is overloaded. Limit: 310 ms. Reaction: The
//     same. If the peer returns at once, it gets 600 ms for the next minute.
//   - Connections refused. Limit: At once while others are heard; otherwise 150 ms. Reaction: The same.
//   - One log write outstanding. Limit: 600 ms plus 3 times the median of the site's other nodes, at most 3 s. After 3 s of
//     overload at the node or a peer, always 3 s. Reaction: The node reports itself unhealthy and gives up its leaderships,
//     with the same result.
//   - Round trip plus sync time. Limit: 3 times that of another peer in the site, plus 20 ms, for 2 s. Reaction: The peer
//     is degraded; learners replace its secondary voters.
//   - Heartbeats more than 20 ms late, with alternating peers. Limit: 8 episodes in 5 s, and twice as many as the other
//     nodes of the site. Above 60 ms, one counts twice. Unless they are consecutive, 12 intervals of 250 ms must have one, or
//     6 one above 60 ms. Not with 4,096 unfinished writes. Reaction: The node declares itself degraded, and its leaderships
//     move within its site. This lasts 5 s after the cause, doubled at each relapse up to 40 s.
//   - The node's own ticks are late, and it uses under 75% of the CPU time of its site's median, or did not run at all, or
//     alone has a backlog, with under 85% of that throughput and 125% of that CPU time. Its longest pause does not count.
//     Limit: For twice the share of the time as at that median, plus 20% of 3 s for 0.5 s; plus 8% of 1 s or 3 s while its writes have
//     a backlog, or 15% while a neighbor's do, and 20% if a partner is slow already.
//     Cluster version 6. Reaction: The same, without pacing during a backlog. This
//     lasts while the share exceeds the site's by 4%, and then 5 s, or 20 s after a backlog, doubled at each relapse up to 320 s.
//   - A peer's probe is late, and takes 3 times as long as that of another peer in its site. Limit: 600 ms; 2 s during an
//     overload, or within 5 s of the peer's return. Reaction: The peer is told, and degraded for 5 s. One in the other site
//     is degraded only after 2 s without a response, or 600 ms if it is the only late one there.
//   - The probes of only one peer in the other site stay late, while a punctual connection across the link, from any node
//     of this site, delivers 25% and 64 KiB/s more. Limit: 1 s, but not within 5 s of the peer's return. Reaction: The peer
//     is degraded for 5 s.
//   - A peer in each site tells a node so, or two in its site that have no other late peer there. Limit: At once, unless a
//     node is overloaded. Reaction: The node reports itself unhealthy, as network-stalled, for 5 s, doubled at each relapse
//     up to 40 s.
//   - No large probe returns from any reachable peer, given two with one in the node's site. Limit: 600 ms; 2 s during an
//     overload. Reaction: The same, until one returns.
//   - MTU probes are lost. Limit: Two in a row. Reaction: Both nodes are unreachable for each other, until one returns.
//   - Only the leader has lost the other site. Limit: 600 ms. Reaction: Leadership moves to the other primary voter.
//   - Reachable and not degraded again. Limit: 5 s. Reaction: The peer gets its roles back, paced. A leadership transfer
//     that is not urgent waits until the shard can commit.
//
// A node with 12 episodes in 5 s is not punctual, and it and its peers give each other 600 ms. That ends with its
// degradation, or at most a minute after the episodes.
//
// The controller voters send MTU probes to the controllers of a site while a node there lacks a topology, a directive or an
// admin response, or an entry does not commit. A leader steps down if none of its probes returns for 2 s in which those of
// a majority do.
//
// A node does not count time in which its own process was paused against its peers, and extends the limits by up to 600 ms
// while it is starved of CPU. internal/core/timing derives the protocol timeouts from four base intervals, and tests their
// order.
package liveness

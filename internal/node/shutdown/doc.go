// Package shutdown decides when a storage node may exit after a request for a planned stop.
//
// Guarantees, unless a timeout of package timing expires:
//   - The node keeps all its roles while a shard needs it for its majority.
//   - It exits only when other nodes have its leaderships and votes. A third voter takes each vote of the primary site,
//     so the shard tolerates the same faults as before.
//   - It exits no earlier than its minimum duration, in which load balancers observe that it is not ready.
//
// # The steps of a planned stop
//
//  1. /readyz fails at once. The node still answers requests for shutdown_delay, 3 s by default. Set that to your load
//     balancer's probe interval times its failure threshold.
//  2. If a shard needs the node for its majority, because of another fault, the node waits up to 10 s for a third voter or
//     a returning peer.
//  3. It gives its leaderships and votes away: in the secondary site to the learners, and in the primary site to third
//     voters. The shards then tolerate a link cut or another dead node as before. The node stops waiting if nothing has
//     moved for 3 s.
//
// A node that has just started holds requests for up to 2 s until it is admitted. It takes its roles back after about 5 s.
package shutdown

// Package router delivers requests to shard leaders over stream connections, and retries them.
//
// Every Call ends exactly once, within the cluster's MaxWriteStall, and its Outcome says whether any
// attempt may have been appended to a log. A Response of an old generation is never accepted. There is no
// goroutine or timer per Call, and an idle Router uses no CPU.
//
// The package only makes decisions. It starts no goroutine, reads no clock and opens no socket, and no result
// depends on the order of a map, so a Router is deterministic if its Environment is. Its mutexes and atomics let
// concurrent callers submit requests without a hand-off to another thread.
//
// # Connections after a failure
//
// Thousands of clients see a failure or a new state ID at the same instant. These rules keep Go clients, proxies and
// forwarding nodes from overloading the cluster. The client-storm scenario checks them.
//
//   - A new state ID: the client reports it to one random secondary node. If it was the first there, it continues with the
//     next node at once, and otherwise after 15 to 30 s.
//   - A connection is silent for 275 ms, or a handshake for 650 ms: its requests go to other replicas. It stays open for
//     1.3 s in all, and up to 5.2 s after a slow handshake or a repeated failure.
//   - A node refuses connections: the client dials again after a quarter of the time since the failure, from 50 to 500 ms.
//   - A follower names a leader of its own site that the client cannot reach: the client keeps asking that follower for 3 s
//     before it tries the other site.
//   - Both primary voters of a shard are unreachable: its probes of that shard slow down to one every 200 ms.
//   - A leader says that the removal of a consistent promotion locks its shard: the client probes only that node, at the same rate.
//   - No shard has served for 1 s: all waiting requests share one probe in each eighth of that time, and at least one every
//     400 ms.
//   - A response announces a newer shard map: the client fetches the map over that connection.
//   - Requests fail without such a response: the client asks any node through gRPC, with a backoff from 250 ms to 8 s.
//     While a shard's members answer that it has no leader, that waits up to 8 s.
//
// A silent node gets no requests until it answers, and then has a timeout of 650 ms for a minute. If a second node is
// silent meanwhile, all nodes get that timeout for a minute.
//
// A process runs at most 32 stream handshakes and one state report for each node, and 4 repeated gRPC fetches of a shard
// map. The newest waiter goes first, because the oldest is about to time out.
//
// TLS handshakes use at most half of the processors for each listener, and for outgoing connections. Peers have their own
// listener, so they never wait behind clients. A handshake costs each side about 0.7 ms of CPU, so by calculation a node
// accepts about 700 clients a second for each core.
//
// After one redirect from a slow node's handover, the Go client tries the other primary voter first for all shards of that
// node.
package router

// Package hotspot estimates which shards and keys receive the most requests at one node.
//
// It keeps a uniform random sample of bounded size, and no state for each shard. A request that is not sampled costs
// one random number. Samples hold users' keys, which must reach neither logs nor metrics.
//
// # Accuracy
//
//   - Rates come from a random sample of the last 5 to 10 s, of at most 8,192 requests at each node. They count attempts,
//     including refused ones. A scan counts for each shard that it visits, and for no key. A multi-tag transaction
//     counts for each shard that it writes, at the node that leads its home.
//   - A shard or key is listed from 8 samples on. On a busy node that needs about 0.3% of its requests. The relative error
//     is about 1/√samples, so the order of rows with few samples means little.
//   - A size estimates keys, values, history and request IDs on disk, after compression. It omits unflushed writes, is up
//     to a minute old, and can be off by a few hundred kB. A node measures for one second in each call; repeat the command
//     if it reports that the sizes cover only some shards.
//   - The answering node asks all others at their grpc_address, and needs no controller. If one fails or is silent for 3 s,
//     the result has partial set and names it. The exit code is still 0.
//   - A caller sees only the keys that it may read. They never reach logs or metrics. They appear in double quotes, with
//     escapes such as \n and \xff. In JSON, key_bytes has the exact key in base64.
package hotspot

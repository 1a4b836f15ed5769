// Package access decides what the holder of a certificate may do with keys, and writes the access log.
//
// Guarantees:
//   - A Guard permits a request only if the role covers it, and the prefixes cover each key that it names or can return.
//   - Every refusal, scan and recorded call, and every get and write, is counted in a line of its identity within
//     summaryInterval. No line has a value, or a key other than the prefix of a scan.
//   - Each identity has its own budget of lines. Beyond that its events are merged, and none is dropped. So the size of the log
//     depends only on the time and the number of identities, and no identity affects the lines of another.
//   - No method waits for the log's output, except Log.Flush.
//
// # Lines of the access log
//
//   - The operation "scan" covers the pages of one prefix. An export is a scan with a snapshot.
//   - The operation "backup", or the name of a gRPC method, covers the calls of an operator.
//   - The operation "totals" has the get_count and write_count of the identity in the last 10 s.
//   - A line with the outcome "refused" covers forbidden requests, and has a reason. Its operation is "connect" for a whole
//     connection.
//
// Equal events of one second share a line. An identity may write 1,000 lines at once, and then one a second. Further events
// are merged into one line for each operation every 10 s, so a flood adds about 50 MB a day and loses no count. A crash
// loses the last 10 s.
//
// Nodes log the certificate of each recovery step, with the message "received a recovery step", and of each call that
// copies or imports shards. Outside a recorded backup, restore or revert, those calls are in the audit log too, once in 10
// minutes for each method, as soon as a controller leader is reachable. To learn the revoked names, a starting node delays its
// clients for up to 3 s, and asks the controller leader or, unless its machine has rebooted, its peers.
package access

// Package access decides what the holder of a certificate may do with keys, and writes the access log.
//
// Guarantees:
//   - A Guard permits a request only if the role covers it, and the prefixes cover each key that it names or can return.
//   - Every refusal, scan and recorded call, and every get and write, is counted in a line of its identity within
//     summaryInterval. No line has a value, or a key other than the prefix of a scan.
//   - Each identity has its own budget of lines. Beyond that its events are merged, and none is dropped. So the size of the log
//     depends only on the time and the number of identities, and no identity affects the lines of another.
//   - No method waits for the log's output, except Log.Flush.
package access

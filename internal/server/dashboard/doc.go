// Package dashboard serves the web page that shows whether the data is in both sites. The page is embedded,
// loads nothing from other origins, inserts data only as text, and needs only the node that serves it.
//
// # What the page shows
//
//   - With a stale status, it shows the storage nodes that the serving node reaches. A secondary node cannot tell a cut
//     link from a lost primary site.
//   - The plots start when the page opens, and cover up to five minutes. Latency is measured at the leaders, over all
//     writes of the last second. A shaded interval is one in which writes waited for the secondary.
//   - "Disk used" is what all files of the file system occupy, as in df. Reserved blocks are neither used nor writable.
package dashboard

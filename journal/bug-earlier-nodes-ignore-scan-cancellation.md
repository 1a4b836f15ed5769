# Nodes of cluster version 3 ignored the cancellation of scans

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** After 200 canceled ordered scans, the next one took up to 680 ms instead of 100 ms.

**Cause.** Those nodes keep an unknown option bit in the tag by which they find the scan.

**Fix.** The client omits that bit from the scans of a node.

**The same mistake elsewhere.** Only writes have the bits of the generation, and nothing else refers to a request by its tag.

**Tests.** stream: `TestNodeScanTagIsCancelableAtVersion3`.

**Cost.** A client that sends only ordered scans learns a changed `max_write_stall` with its next shard map or retry.

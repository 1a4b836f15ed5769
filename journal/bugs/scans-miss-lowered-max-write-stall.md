# A client that only scanned kept the previous `max_write_stall`

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** The setting was lowered to 5 s, and ten ordered scans succeeded. When the nodes hung, the next one took 8.5 s.

**Cause.** Scans omitted the tag bit that asks for the setting, so that [earlier nodes](earlier-nodes-ignore-scan-cancellation.md) could cancel them.

**Fix.** Scans have the bit, and so has the tag that a cancellation names.

**The same mistake elsewhere.** Every other request already had the bit.

**Tests.** stream: `TestNodeScanTagIsCancelableAtVersion3`.

**Cost.** None.

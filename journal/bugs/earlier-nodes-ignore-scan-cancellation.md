# Nodes of cluster version 3 ignored the cancellation of scans

**Found by** a model-run independent test of the corrections to the servers and clients. No release had it.

**Symptom.** After 200 canceled ordered scans, the next one took up to 680 ms instead of 100 ms.

**Cause.** Those nodes keep an unknown option bit in the tag by which they find the scan.

**Fix.** The cancellation names the tag with that bit, and current nodes remove it from both. A [first attempt](scans-miss-lowered-max-write-stall.md) omitted the bit from scans.

**The same mistake elsewhere.** Only writes have the bits of the generation, and nothing else refers to a request by its tag.

**Tests.** stream: `TestNodeScanTagIsCancelableAtVersion3`.

**Cost.** None.

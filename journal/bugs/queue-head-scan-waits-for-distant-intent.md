# A small page waits for an undecided transaction far beyond it

- **Found by** a model-run independent test of 004bf543.
- **How it showed.** Multi-tag transactions deleted the head of a queue, and a shard without a majority left a transaction undecided on the tag's last key, 35,000 keys later. Scans with `limit=1` timed out. On 442095aa, 251 of 251 succeeded.
- **Cause.** A regression from the [fix for starved scans](queue-head-scan-starves.md). The second hold of `finishScanLookup` has the query's whole range, and `advanceHold` waits for every intent with a sent vote in it.
- **Open.** No fix was tried. The hold could withhold votes in the whole range but wait only for the intents that the page covers, or end before the first intent that is older than the read.
- **Test.** `TestKnownIssueScanOfQueueHeadWaitsForIntentBeyondPage`.

# A small page waits for an undecided transaction far beyond it

- **Found by** a model-run independent test of 004bf543.
- **How it showed.** Multi-tag transactions deleted the head of a queue, and a shard without a majority left a transaction undecided on the tag's last key, 35,000 keys later. Scans with `limit=1` timed out. On 442095aa, 251 of 251 succeeded.
- **Cause.** A regression from the [fix for starved scans](queue-head-scan-starves.md). The second hold of `finishScanLookup` has the query's whole range, and `advanceHold` waits for every intent with a sent vote in it.
- **Fix.** Such a hold withholds the votes in the whole range, but waits only for the intents of the latest page. If the page moves again, the next hold keeps the threshold and the deadline, so the withheld votes stay withheld.
- **Rejected.** Ending the range before the first intent that is older than the read. An intent that stalls during the scan would still block it.
- **Tests.** `TestScanOfQueueHeadWaitsForNoIntentBeyondPage`, `TestScanOfQueueHeadWithholdsVotesAcrossLookups`.

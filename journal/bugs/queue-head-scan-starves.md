# A small page of a tag starved beside multi-tag deletes of a queue's head

- **Found by** a model-run independent test of 442095aa. [Scans beside transactions](../design/scans-beside-transactions.md) had caused it before any release.
- **How it showed.** Multi-tag transactions deleted a tag's keys in order. With a round trip of 5 ms, a scan with limit 1 timed out from 500 deletes/s on, and one with limit 5 from 1,500. Version 5 took 11 to 15 ms.
- **Cause.** A repeated lookup held only the range of the previous page. By its start that head had been deleted, and the delete of the next one, outside the hold, had voted.
- **Fix.** When a page begins beyond its hold, the next hold covers the query's whole range, which no page can exceed.
- **Test.** `TestScanOfQueueHeadEndsBesideDeletesInKeyOrder`.

# An ordered scan did not finish beside heavy writes

- **Found by** a model-run measurement on the earlier storage engine: 380,000 keys in 20,000 shards were unfinished after 109 s.
- **Result.** It does not recur. [ordered-scans.md](../design/ordered-scans.md) has the probable cause, its change, and two runs, and [overload.md](../design/overload.md) has a run beside 60,000 writes/s.
- **Further run.** 8 nodes with two processors each, 20,000 shards, and 380,000 keys of 700 bytes, on 32 cores with a load average of 85. `twinkv scan` took 4.3 s alone. Beside 20,000 writes/s
  it took 14.3 and 13.8 s, and `twinkv export` 24.6 s. No write failed, and their p99 was 22 ms.
- **Fix and test.** None.

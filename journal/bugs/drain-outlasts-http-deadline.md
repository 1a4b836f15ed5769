# The drain after a short cut outlasted the deadline of HTTP writes

- **Found by** a model-run independent test of [the longer drain](short-cut-on-busy-link-starts-async.md). No release has it.
- **Symptom.** With `max_write_stall=7s`, the link returned from a cut of 3 s with 4 Mbit/s. In three runs, 14, 22 and 19 HTTP writes ended with an unknown outcome just before async. One run without the longer drain had none.
- **Cause.** The drain could last until 6 s, but a storage node's gRPC and HTTP calls end at 81% of the setting, or 5.67 s. With the defaults, stalls of 7.96 s came close to 8.1 s.
- **Fix.** The restarts of the drain end 250 ms before 80% of `max_write_stall`. Three runs then had no unknown outcome.
- **Test.** mode: `TestDrainEndsBeforeDeadlineOfForwardedWrites`.
- **Cost.** With the defaults, a backlog has 250 ms less to cross. One run at 90% of the link stayed in sync. The narrow link still refused 30 to 58 of 6,400 writes as `overloaded`.
- **Elsewhere.** The first 1.5 s of the drain are unchanged. A link that is congested, then cut, then congested again stalls writes for 8.5 s, with or without the longer drain, so HTTP writes can still reach their deadline there.

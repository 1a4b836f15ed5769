# A fast consumer that paused once waited for the slow ones

**Found by** a model-run independent test.

**How it showed.** Beside 13 consumers of 300 KB/s, a fast one that slept for 5 s got no change for 138 s. It took 161 s for a large window, against 12 s without the pause.

**Cause.** [One wait of a second](slow-consumers-delay-fast-feed.md) suspended its window, and only a pin could resume it.

**Fix.** A suspended reader retries once without a pin, in an admission slot that no other reader waits for. Each 8 MB that its consumer takes quickly allow another retry.
The speed at which the queue drains was not used, because the socket buffers make a slow consumer take its pages in bursts.
The cost is that each suspended slow consumer reads the start of its window once more.

These are all runs, on a heavily loaded machine. In the first case, without the priority of other readers, the consumer with the pause took 21 s, and the one without it 9 s. In the others both start 4 s after the slow ones, instead of 20 s.

| Reader | Without a pause | With one pause |
|---|---|---|
| Before | 12 and 21 s | 102 and 22 s |
| With the retry | 34 and 15 s | 28 and 25 s |
| That, with the priority of other readers (chosen) | 21 and 16 s | 32 and 20 s |

The runs do not separate the gain of that priority from the noise.

**Test.** `TestPausesOfFastConsumerNeedNoPin`, `TestShareWithRefusedPinYieldsItsSlot`.

# A disk that another program filled gradually prevented every start

**Found by** a model-run independent test of the storage engine.

**Symptom.** Another program wrote 50 MiB/s until the disk was full. The node exited, and again at each start.

**Cause.** The running node freed its whole ballast before the disk was full, so the other program took that space too.

**Fix.** A running node frees half of the ballast. Only a start frees the rest, which is the one checkpoint that catch-up also leaves for a restart.

**The same mistake elsewhere.** Nothing else frees reserved space. A program that continues to write after the start takes that half too.

**Test.** space: `TestRunningNodeKeepsBallastForRestart`.

**Cost.** A running node has one checkpoint less to write after another program has filled the disk at once.

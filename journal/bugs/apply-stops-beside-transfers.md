# `apply` stopped beside transfers, and blamed a recovery

**Found by** a sweep of the random drills, in 1 of about 940 seeds.

**How it showed.** "A recovery or another run has discarded commands of this run", although there was neither. A second run finished.

**Cause.** One request had a small transaction and all commands of the job of the next, large one. An intent refused the small one, so the job ended as out of order.
The run repeated both, and the job replayed its stored result.

**Fix.** A commit or a prepare is sent only once every earlier command of its shard has a result.

**Test.** `TestJobCommitsOnlyAfterEarlierCommandsHaveResults`. It replaces a test that replayed the seed. With this change alone that seed passes, which is weak evidence, because the change shifts its schedule.

**Cost.** One more round trip for each transaction above 4 MiB.

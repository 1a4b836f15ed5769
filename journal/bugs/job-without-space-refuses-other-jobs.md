# A restore that did not fit refused other restores and reverts

- **Found by** the author of [the reservation](job-reservation-refuses-puts.md), before any release.
- **How it showed.** Until such a job was aborted, every other job of that node's shards failed with `disk_full`.
- **Cause.** A node had one sum for all jobs, and one bit in its heartbeat.
- **Fix.** It sums by job ID, and its heartbeat names the largest staged jobs without which the others fit. It still refuses all if the jobs that have left the staging do not fit, or if it would name over 64.
- **Tests.** `TestJobWithoutSpaceRefusesNoOtherJobs`, `TestExcessJobsAreLargestStagedOnes`.
- **Cost.** Up to 513 bytes in the heartbeat of such a node, from cluster version 6 on.

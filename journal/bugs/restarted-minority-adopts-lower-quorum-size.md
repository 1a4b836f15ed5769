# Restarted nodes adopted a lower quorum size, and served after their retirement

**Found by** a model-run independent test on real processes, before a release.

**Symptom.** Two of five nodes restarted without controllers, and a partition then hid them. `dr recover` retired them without `--confirm-powered-off`, and they acknowledged writes that were lost.

**Cause.** While the two were down, their peers were granted a quorum size of 2. The two adopted it, but the recovery compared with their stored bound of 3.

**Fix.** A node adopts at least its own bound from its copy of the controllers' state.

**Test.** `TestRestartedMinorityKeepsStoredQuorumSize`.

# One running node lets the rest of an old primary restart (open)

**Found by** a model-run independent test of [the cold start](bug-restarted-primary-serves.md).

**Symptom.** Behind a cut link, two of three primary storage nodes were killed, so the site served nothing. The fence did not reach the third. After the promotion the two restarted, and both sites paid out one balance.

**Cause.** A controller quorum and one running storage node count as a running site.

**Failed attempt.** Counting a site with one running node as stopped makes `TestRunningSiteKeepsAdmissionOpen` fail. The primary site sees the same events whether or not a promotion took place, so every such
restart during a link outage would need an operator. A larger site can also serve nothing with several running nodes, and a site of two with one.

**Test.** `TestKnownIssueOneRunningNodeReadmitsOldPrimary`.

# A restarted old primary acknowledged writes

**Found by** a model-run independent test of recovery.

**Symptom.** All storage nodes and two controllers of the primary site were killed behind a cut link, and the secondary site was promoted. After their restart, both sites paid out the same balance.

**Cause.** Any one running controller vouched that no promotion had taken place. But a site with one controller serves nothing, so an operator can fence it truthfully. The same holds for a site
with three controllers and no storage node, which a simulation confirmed.

**Fix.** The confirmation lasts only while the site runs.

- A controller that sees another one restart drops its confirmation, unless a quorum of running voters holds it. It does so before any message can reach the new process.
- With no admitted storage process of its site left, the leader needs a current answer from the secondary site, or `dr confirm-no-promotion`. That command covers one start.

A confirmation that expires was rejected: a fence and a promotion can take less time than a controller election.

**Elsewhere.** Learners cannot vouch, and a new group starts unconfirmed. A site in which a controller quorum and a storage node keep running is not fenced, and remains the operator's duty.

**Tests.** `TestRestartedPrimaryWaitsForConfirmation`. `TestRunningVoterKeepsAdmissionOpen` asserted the fault, and became `TestRunningSiteKeepsAdmissionOpen`.

**Cost.** While the secondary site is unreachable, restarting two controllers at once, or all primary storage nodes, needs `dr confirm-no-promotion`.

# A reboot after a change of address counted as a move

**Found by** a model-run independent test on real processes, before a release.

**Symptom.** The secondary nodes got new addresses or host names by rolling restarts. After the next reboot of that site, all writes failed under the manual policy, and the status advised restoring the link.

**Cause.** The restart continued the location ID of the watermark. The reboot erased it, and the node reported the ID of its new address.

**Fix.** The store records which location ID its computed one stands for. A copy computes another one, and ignores the record. An alias at the controllers was rejected,
because a promotion and an admission by peers would need it too. The status now names a waiting move.

**Test.** `TestRebootAfterAddressChangeIsNoMove` and `TestMoveOfSiteUnderManualPolicyNeedsForcedAsync`.

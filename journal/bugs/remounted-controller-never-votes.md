# A controller never voted again after a run without its volume

- **Found by** a model-run independent test of the controllers.
- **Symptom.** After the mount, the controller stayed a learner and received no entry, while the status was `ok`. With one more lost controller, a link cut failed all writes.
- **Cause.** The leader admitted the disk under a new replica ID. The disk had the group's ID, so it got no image, and dropped the messages to the new ID.
- **Fix.** The leader sends an image to a peer whose store serial is below the admitted one, and that peer joins again. Until then it is `joining`, so it degrades the status and counts for no removal or switchover.
- **Tests.** sim: `TestRemountedControllerVotesAgain`. `TestRandomFaults` now requires every primary controller to vote in the end.

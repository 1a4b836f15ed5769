# `node list` showed a removed controller as no member while it voted

**Found by** a model-run independent test of the fixes to the controller.

**How it showed.** A controller was removed just after another had died. Its role was `none`, and its stop ended the quorum.

**Cause.** The role came from the intended members, which exclude a removed controller, and not from the Raft configuration.

**Fix.** The role is `none` only if no member is on the controller's admitted disk.

**Elsewhere.** Only the status reads the role. `node remove` itself waits for the configuration.

**Test.** `TestRemovedControllerIsListedAsVoterWhileItVotes`.

**Cost.** None.

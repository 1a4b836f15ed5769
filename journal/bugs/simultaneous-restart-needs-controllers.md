# No node serves after a simultaneous restart without controllers

- **Found by** a model-written simulation test, during the fix of the [rapid rolling restart](rapid-rolling-restart-loses-quorum-size.md). It was not repeated with real processes.
- **How it showed.** Without controllers, all six nodes restarted within 1 s. A minute later none served, although the runbook requires only answers from a majority of each site.
- **Cause, by reading.** `selectTopologySource` needs an answer with layouts, which a restarted node lacks until its admission.
- **Open.** No fix was tried.
- **Test.** `TestKnownIssueSimultaneousRestartNeedsControllers`.

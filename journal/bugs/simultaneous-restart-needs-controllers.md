# No node serves after a simultaneous restart without controllers

- **Found by** a model-written simulation test, during the fix of the [rapid rolling restart](rapid-rolling-restart-loses-quorum-size.md). It was not repeated with real processes.
- **How it showed.** Without controllers, all six nodes restarted within 1 s. A minute later none served, although the runbook requires only answers from a majority of each site.
- **Cause.** `selectTopologySource` needs an answer with layouts, which a restarted node lacked until its admission.
- **Fix.** A restarted node answers with its stored layouts, under their own topology version, if they are not older than its node table. It now stores them in the tick after each node table, also if they are unchanged.
- **Cost.** One more log record of 8 bytes for each shard, with each change of the node table or the settings.
- **Test.** `TestSimultaneousRestartNeedsNoControllers`.

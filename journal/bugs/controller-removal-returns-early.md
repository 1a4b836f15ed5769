# `node remove` returned while the controller still voted

**Found by** a model-run independent test of operations.

**How it showed.** Stopping a removed controller at once left its successor without a majority.

**Cause.** The leader answered when the record was applied. The change of voters follows later.

**Fix.** The leader withholds the final response until a configuration without that voter has committed. The node repeats its request, also to the next leader, and returns the first response. After 10 s the command fails and names the remedy.

**Elsewhere.** `upgrade finalize` had the same mistake. A drain, a switchover, a rejoin and maintenance wait in the CLI. `node add` is documented to return at once.

**Test.** `TestRemovedControllerMayStopAtOnce`.

**Cost.** The command waits for the change of voters. One protobuf field.

# Commands dialed advertised addresses in plaintext

**Found by** a model-run review of the guards.

**Symptom.** With a loopback endpoint and without `--allow-plaintext`, `dr fence` connected in plaintext to a remote address that the endpoint advertised.

**Cause.** Only the configured endpoints were checked.

**Fix.** `rpc.Endpoints.Dial` checks every address. A `dr` command ends at its first probe with that error, because the refused node may be running and must not count as absent.

**Elsewhere.** `verify`, `salvage`, the backup commands and calls to the arbiter use the same function. The load generator checks its HTTP targets too.

**Test.** `TestAdvertisedAddressBeyondLoopbackNeedsTLS`.

**Cost.** Such a command needs `--allow-plaintext`, as documented.

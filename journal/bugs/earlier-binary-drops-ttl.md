# Binaries of cluster version 2 dropped a ttl silently

**Found by** a model-run independent test of key expiry and backups.

**Symptom.** After the upgrade was finalized, that release's `backup` and `restore` exited 0 and made 20 of 20 keys permanent. Its proxy acknowledged gRPC puts with
a `ttl`, and stored permanent keys.

**Cause.** Those programs ignore protobuf fields that they do not know.

**Fix.** `backup` and `revert` declare that they keep expiries. From cluster version 4 on, a node refuses to send a key with a `ttl` to a caller that does not.

**Not fixed.** The earlier proxy drops the field before any server sees the request. It sends the same bytes, with the same kind of certificate, as a program with
that release's Go client, because it is one. A server could only refuse the writes of all such programs, which use no `ttl` and work correctly. `upgrade finalize`
cannot find the proxy either, because an idle one has no connection. The same holds for that release's `export`, which is an ordinary scan, and for its nodes
during an upgrade. A second review of that release's source confirmed this. Its proxy and its `export` connect with the options of every other command, and send no name or
version. The proxy builds a new command from the fields that it knows, and the export calls only `CreateSnapshot` and `ScanPages`. So proxies and commands must be replaced before applications send a `ttl`.

**Tests.** upgrade: `TestOldBackupOfExpiringKeyIsRefused`, and the expected failure `TestKnownIssueOldProxyDropsTTL`.

**Cost.** The `backup` and `revert` of cluster version 3 are refused too after the upgrade, if the cluster has a key with a `ttl`.

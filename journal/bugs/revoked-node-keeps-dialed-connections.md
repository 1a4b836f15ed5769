# A revoked node kept the connections that members had dialed

**Found by** a model-run independent test.

**How it showed.** 15 s after `node remove` and `cert revoke`, the controller leader executed `settings set` from that node.

**Cause.** Only accepted connections were checked. Both sides use a peer connection, and the controllers dialed the node again.

**Fix.** The dialer's `VerifyConnection` refuses a revoked name, and the revalidation of every connection repeats that check. `cert revoke arbiter` had no effect before and would now disconnect the arbiter, so it is refused like a member's name.

**Test.** `TestDialerClosesAndRefusesConnectionToRevokedServer` and `TestRemovedNodeForwardsNothingAndRefusesRevokedCertificate`.

**Cost.** The `VerifyConnection` of a Go client's own `tls.Config` also runs every 2 s for each connection.

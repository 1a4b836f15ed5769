# A refused connection counted as a stopped node

**Found by** a model-run independent check of the journal's limits.

**How it showed.** A firewall reset the operator's connections to most of the running nodes. `dr recover` retired them without `--confirm-powered-off`, and they kept acknowledging writes.

**Cause.** The command took `ECONNREFUSED` as proof that no process listens. A firewall sends the same packet.

**Fix.** No answer from the network shows that a node is stopped. The command only trusts its own kernel: if a node's address is a loopback address and the command can listen on it, no process of the node does.
That keeps the recovery of a local cluster free of the flag. The bind to any other address proves nothing, because `net.ipv4.ip_nonlocal_bind` lets it succeed.

**Cost.** On separate machines, the recovery of most running nodes needs the flag even if only their processes have ended.

**Test.** `TestRefusedConnectionDoesNotShowStoppedNode`. It replaces the expected failure in the simulation, which supplied the wrong answer itself.
`TestRecoveryRefusesRunningNodesBehindConnectionResets` requires the refusal itself, with a real reset.
On real processes, a firewall reset all connections to four of six nodes. Before the fix, both sides paid out one balance. After it the command refused, and it succeeded once those nodes were killed (one run each).

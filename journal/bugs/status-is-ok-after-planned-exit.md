# The status was OK directly after a node had exited

- **Found by** a model-run independent test.
- **Symptom.** The check of a restart node by node passed for up to 0.25 s after a node's exit on SIGTERM, so a script could continue although that node failed to start.
- **Cause.** The node's last report showed it as up until it expired.
- **Fix.** From the signal on, the node's reports give it the health `stopping`, which degrades the status.
- **Elsewhere.** A controller had the same fault. It stops at once, so it now exits only when its last heartbeat has expired. A killed process still counts as up until then.
- **Test.** `TestStatusIsDegradedAtExitOfStoppedNode`, `TestControllerExitsAfterItsLastHeartbeatExpires`, and the mutation `status-stopping-node`.
- **Cost.** A new value of `health`. A controller takes 550 ms longer to exit.

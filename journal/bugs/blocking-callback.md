# A blocking callback delays other deadlines (not a bug)

**Suspected by** a model-run review of the router.

**Finding.** The callback of an expired request runs on the goroutine that checks all deadlines, so one that blocks delays them. Only `SubmitTransaction` and `SubmitGet` take a callback, and the
reference requires that it does not block. The blocking methods, and so the proxy, the forwarding nodes and the key commands, only store the result and close a channel there.

**Rejected change.** A goroutine for each expired request would escape `MaxPendingSize`, and its callback could outlast `Close`.

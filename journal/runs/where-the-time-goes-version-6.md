# Where the time goes in cluster version 6

## Questions

1. What do the stalls at a link drop and at a silent node wait for on separate machines, where the [earlier run](where-the-time-goes.md) did not trace them? Twelve servers with the same load each are the smallest cluster that answers it.
2. Do the changes to the handover, the catch-up, the promotion and the export hold on 60 uneven machines, and what fails beyond that load? The tails came from the slowest of 60 machines, so only the full size answers it.

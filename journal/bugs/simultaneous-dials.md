# Simultaneous dials needed a third connection

`TestSimultaneousDialsConverge` failed in two full test runs on a loaded machine. Two nodes that dial each other at once keep the connection of the lower ID, and two races lost that one too.
Each run below makes 20 pairs of nodes, at a load average above 200.

| Build | Failed runs | Connections |
|---|---|---|
| Before | 4 of 450 | 4: the lower node adopted the other connection and cancelled its own dial, which the peer had already adopted |
| A preferred dial runs to the end of its attempt | 4 of 300 | 3: the lower node ended the losing connection before the peer had adopted the winner, so the peer dialed again |
| The higher node ends the losing connection, too | 0 of 750 | |

The test is unchanged. A first attempt to repeat it failed in a third of the runs on both builds, at a time when 53,000 sockets were in `TIME_WAIT`; the runs above had their own network namespaces.

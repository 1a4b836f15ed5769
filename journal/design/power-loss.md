# A device that drops unflushed writes

The log writes with `O_DIRECT` and `O_DSYNC`. Every earlier power loss kept direct writes, so removing `O_DSYNC` failed only a test of the descriptor's flags.

| Option | Judgment |
|---|---|
| `EXT4_IOC_SHUTDOWN`, as in `chaos power-loss` | Drops the page cache, but not what the device has received |
| A FUSE file system for the data directory | Tests our model of a file system, not ext4 with AIO. Not built |
| A QEMU disk | Needs a kernel and an image, and the host's cache outlives the guest. Not built |
| ext4 on a loop device over a FUSE file with a volatile cache | Chosen. The loop driver turns each flush into an `fsync` of the file |

The FUSE server is a separate process. SIGKILL then is the power loss, at any point of a flush, and a killed test cannot hang on its own file system.
Each server process has its own device, because any flush would make the others' writes durable.

Replication would hide the loss of one node's files, so a log line about damage or a rebuild fails the test too. In the negative controls the loss shows
as such a line, not as a missing key: a tenth of the sectors survive, and the log notices an incomplete batch before a later one.

The product passed its first run. The one failure was the test's: it expected the arbiter to keep its ID, which changes at a reboot by design.
`docs/internals/testing.md` has the figures.

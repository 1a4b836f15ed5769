// Package powerloss tests durability on a block device that loses every write since its last flush, direct writes
// included. The tests need root, FUSE and loop devices, and run only with -power-loss.
//
// # Negative controls
//
// Each negative control removes one sync, and must lose acknowledged data.
//
//   - O_DSYNC of the log: alone, in every server, or only in the controllers: An acknowledged batch is incomplete.
//   - The sync of the engine's files: all, only the cleaner's, or only those of merges: The applied state is corrupt.
//   - The sync before a rename: The arbiter forgets its state.
package powerloss

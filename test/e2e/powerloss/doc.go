// Package powerloss tests durability on a block device that loses every write since its last flush, direct writes
// included. The tests need root, FUSE and loop devices, and run only with -power-loss.
//
// # Negative controls
//
// Each negative control removes one sync, and must lose acknowledged data.
//
//   - Without O_DSYNC of the log, whether alone, in every server or only in the controllers, an acknowledged batch is
//     incomplete.
//   - Without the sync of the engine's files, whether all, the cleaner's or those of merges, the applied state is corrupt.
//   - Without the sync before a rename, the arbiter forgets its state.
package powerloss

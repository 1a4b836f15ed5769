// Package powerloss tests durability on a block device that loses every write since its last flush, direct writes
// included. The tests need root, FUSE and loop devices, and run only with -power-loss.
package powerloss

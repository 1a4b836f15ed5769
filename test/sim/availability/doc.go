// Package availability tests in simulation that a cluster keeps serving, and keeps its protection, through faults of nodes
// and links, changes of membership, and planned work.
package availability

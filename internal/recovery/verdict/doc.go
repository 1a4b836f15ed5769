// Package verdict describes what a promotion may have lost, and amends that when later evidence disproves it (I8). It performs
// no I/O. The operator's process, the nodes and the controllers share it. Package proof computes the first verdict.
//
// Merging two records never removes a possibly missing state ID, and two holders agree after one exchange.
package verdict

// Package history records what clients sent and received, and checks the record.
//
// Check verifies that the operations on each key are linearizable, that versions increase in
// linearization order, that transactions are atomic, that acknowledgments carry a valid state ID, and
// that a final read of each key reflects every acknowledged write.
//
// A search for a linearization is exponential in the number of concurrent operations, which reaches
// tens of thousands on a hot key during a stall. But every value identifies its write and every answer
// carries a version, so at most one order needs to be tried. The checker derives that order, and
// Porcupine checks it against a register model and real time, in windows of constant size.
//
// A correct history is never rejected. An incorrect one can be accepted in one case: a write with an
// unknown outcome that no get returned may explain one otherwise unexplained version or absence of its
// key, regardless of its own condition, at any time after the first such write was sent.
//
// A counter must never be below its bound, and each value must be the previous one plus the amount of its addition.
// Additions with an unknown outcome may explain any changes up to their number and their total amounts.
package history

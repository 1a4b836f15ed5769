// Package recovery tests the recovery commands in random order, against a model of whole transactions.
//
// Each seed runs the production command line on a cluster of package sim. The model knows only what a user knows: the
// clients' requests and responses, the output of the commands, and the manual. After every command, all keys must equal
// the model's prediction, and every refusal and conflict must be a predicted one (I11, I14 and I15).
// Any command can be killed at any step. Meanwhile no read may see a part of a change (I16), and no replicas may differ (I17).
//
// The commands use goroutines and timers, so a seed runs in a testing/synctest bubble whose clock follows the simulated
// one. Type bridge orders the calls of those goroutines, which makes a seed deterministic.
package recovery

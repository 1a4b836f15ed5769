// Package feed tests the change feed. Its Consumer runs the production client's feedreader in a simulation, and builds a copy
// of the store from the events alone.
//
// A Consumer fails the simulation unless:
//   - its copy at each cursor equals the snapshot that an Observer has read from the replicas;
//   - each change has exactly the keys and values of its request, and no ID or request occurs twice;
//   - each sum equals the previous value plus the additions since, and the versions of a key do not decrease;
//   - in the end it has each write that was acknowledged after its start and after the last recovery;
//   - each rollback follows a promotion, and each error has a documented cause.
package feed

// Package pairs runs every ordered pair of ordinary faults in simulation, and compares the outcomes with the table in
// docs/operating/fault-pairs.md. `go test ./test/sim/pairs -run TestPairs -update` rewrites that table.
package pairs

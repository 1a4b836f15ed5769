// Package sim runs the production storage nodes and controllers in one goroutine, on a simulated clock,
// network and disk. The same Options and scenario always produce the same execution.
//
// A scenario injects faults and requests through a Cluster, and advances time with RunFor or WaitUntil.
// Throughout, the simulation checks the cluster from outside the machines, by reading frames, responses,
// Raft state and the synced contents of disks:
//
//	I1   a committed entry is on the disks of a majority, and replicas agree on it   check_commit.go
//	I2   under the two-site rule it is also on a voter's disk in each site           check_commit.go
//	I3   an acknowledgment carries a state ID from the commit or later               attempt.go
//	I4   the clients' history is linearizable                                        history.go
//	I5   state IDs are durable before use, never decrease and follow the cycle       check_state.go
//	I6   no async state starts while a lease for an earlier state is valid           check_lease.go
//	I7   sync starts only after every shard's marker is committed in both sites      check_state.go
//	I8   a promotion report names every acknowledged write that is absent            check_promotion.go
//	I9   an empty or rolled-back disk takes no part under its former identity        check_state.go
//	I10  each request ends once, in time, and a refused one is in no log             attempt.go
//
// A Bank adds transactions across tags, which package bank checks (check_bank.go).
//
// The scenarios are in the packages below this one, by topic.
//
// A task runs atomically at one instant, so data races between a task and its machine are out of scope.
package sim

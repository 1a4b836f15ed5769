// Package leader makes the decisions of the controller leader during one term.
//
// A Leader reads the applied metadata.State and the reports of the storage nodes, and changes the state only through
// a Proposer. It has at most one change in flight and derives it from fully applied state, so applying a change
// never fails. Nodes receive only committed state. A Leader persists nothing: its successor derives the same
// decisions from the state and from new reports.
//
// Data flows in one direction:
//
//	session.go, admin.go   receive reports and operators' requests
//	leader.go              asks each decider in decideChange, in order of urgency, and proposes the first change
//	directive.go           sends what has been applied to the nodes
//	status.go              collects the input of package clusterstatus
//
// A decider is a method that returns a change or nil. An operator's request is a case of planOperation. Each topic has a
// package that owns its volatile state, and reaches the Leader only through host.go:
//
//	session, admission, roster                      the nodes, their disks and the node table
//	moveplanner, switchover                         the layouts
//	promotionrecord, recoveryplanner, lossrecorder  what follows a promotion or a forced recovery
//	arbiterclient, audit, floor, linkbudget, readiness
package leader

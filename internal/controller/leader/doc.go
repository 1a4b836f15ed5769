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
// A decider is a method that returns a change or nil, in a file of its own topic. An operator's request is a case of
// planOperation. The parts with a state of their own are the packages session, admission, audit, arbiterclient, floor,
// linkbudget and switchover.
package leader

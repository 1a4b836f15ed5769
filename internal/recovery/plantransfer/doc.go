// Package plantransfer copies a promotion's plan from the promoted nodes to the controller leader, in parts.
//
// Each node offers the plan with its exchanges of the promotion's record, until the controllers have committed it. The leader
// asks one of them for one part at a time.
//
// Guarantees:
//   - No request has more than PartSize bytes of the plan, and only one node sends parts at a time.
//   - An assembled plan consists of consecutive parts from one node, whichever requests are lost, repeated or reordered.
//   - Another node takes over if that one is silent for senderTimeout.
package plantransfer

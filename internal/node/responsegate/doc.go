// Package responsegate delays the responses of a storage node that a client must not see yet.
//
// A Gate holds a response for three reasons:
//
//   - A snapshot round is starting the epoch that the response exposes. Another leader may still use the previous epoch for a
//     write that the response causes (gate.go).
//   - The barrier of a switch to async is incomplete (barrier.go).
//   - The request requires both sites, and a promotion could still remove an entry that the response reflects (floor.go).
//
// It answers each Waiter once. A delayed response carries the state ID of its release (I3, I5), and none is a success after a
// fence or in another generation. A response that needs no delay causes no allocation and no call of the Host.
package responsegate

// Package proposalclock produces the timestamps of log entries. Request IDs expire by the sum of the positive
// differences between these timestamps, so a wall clock that steps repeatedly would expire them early.
//
// The clock therefore runs at the rate of the monotonic clock. It still follows a step of the wall clock,
// because operators read the timestamps of dropped writes: a backward step at once, since that expires
// nothing, and a forward step at most once per forwardStepInterval.
package proposalclock

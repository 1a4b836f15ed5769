// Package moveplanner decides when the layouts change for a repair, a drain, a rejoin or the balance. Package placement
// computes the moves.
//
// A Planner plans at most once per timing.ReportInterval, and only when its input has changed. It repairs no node while most
// of that node's site is silent, and defers balancing during a repair or a switchover, and outside sync mode.
package moveplanner

// Package chaos runs fault scenarios against a local cluster under load, and judges them from what
// clients and operators can observe.
//
// Every scenario gets a new cluster. After its faults the cluster must return to sync by itself, every
// recorded history must be linearizable, and every acknowledged write must be read back. Package devcluster
// injects all faults, from outside the server processes.
//
// # Random schedules
//
// A random schedule overlaps up to three faults of processes, the link and swapped disks in most rounds. One round in six
// is a fault of one disk, and about one in seven is an operator error. It ends with the loss of the primary site and a
// promotion, and half of the schedules then rejoin that site.
//
// The scenario "overload" pins the servers to half of the cores, and offers three times their measured peak. The scenario
// "read-flood" compares with the peak of reads alone.
//
// # The result of a catch-up scenario
//
// The catch_up object of the JSON result has the latency of each phase, the link's traffic in each second, and these
// figures:
//
//   - bulk_ratio: Catch-up bytes on the link, divided by the backlog.
//   - utilization: Catch-up traffic as a fraction of the budget that other traffic left.
//   - max_second_fraction: All traffic of the busiest second, as a fraction of the budget.
//   - seconds_to_sync, ideal_seconds: The time from the heal to sync, and the time that the same bytes take at a
//     utilization of 1.
//
// # Known limits
//
//   - If the controller leader dies just before a 3 s outage, the two faults together can cause a switch to async.
package chaos

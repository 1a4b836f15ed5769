// Package disks tests in simulation what follows a lost, rolled-back, damaged or full disk: repair, salvage, `dr import`
// and `dr recover`.
package disks

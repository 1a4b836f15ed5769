// Package reconcile tests in simulation the export of the writes that a promotion dropped, and their reapplication.
package reconcile

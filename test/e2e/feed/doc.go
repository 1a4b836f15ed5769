// Package feed tests the change feed on real processes: every interface, and copies that follow it through faults.
package feed

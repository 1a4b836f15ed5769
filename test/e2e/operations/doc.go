// Package operations tests the operator's commands against real server processes under load.
package operations

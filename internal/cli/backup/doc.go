// Package backup implements the commands backup, restore and revert.
package backup

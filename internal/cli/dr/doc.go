// Package dr implements `twinkv dr`: the commands that recover from the loss of a site or a majority, and the switchover.
package dr

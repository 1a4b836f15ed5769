// Package simtest connects package sim to go test, with the flags -seeds, -first-seed and -log. It also has the
// fixtures that the tests of several topics share. A fixture of one topic belongs in that topic's package.
package simtest

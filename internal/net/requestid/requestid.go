// Package requestid defines the forms of request IDs that no other caller can guess.
package requestid

import (
	"crypto/rand"
	"regexp"
)

// prefixSize gives a prefix 70 random bits.
const prefixSize = 14

// randomForm matches a UUID of version 4 or 7, and every ID that starts with a result of NewPrefix.
var randomForm = regexp.MustCompile(`^(?:_[A-Z2-7]{14}|(?i:[0-9a-f]{8}-[0-9a-f]{4}-[47][0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}))`)

// NewPrefix returns the start of a series of generated IDs. Whoever sees one of them can guess the others.
func NewPrefix() string { return "_" + rand.Text()[:prefixSize] }

// HasRandomForm reports whether id starts with a result of NewPrefix, or with a random UUID.
func HasRandomForm(id []byte) bool { return randomForm.Match(id) }

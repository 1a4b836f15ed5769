// Package schema defines the keys of the applied state, the encoding of a user's value, and the records of an image chunk.
// It has no state and does no I/O. Every encoding is a stored format: see kv.FormatVersion.
package schema

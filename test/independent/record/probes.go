package record

import "time"

// Expiry is an acknowledged put of a new key with a TTL, and the sequential gets of that key up to the first absence.
type Expiry struct {
	Interval
	Key   string        `json:"key"`
	Shard uint32        `json:"shard"`
	TTL   time.Duration `json:"ttl"`
	// LastPresence and Absence are zero if no get had that result.
	LastPresence Interval `json:"last_presence,omitzero"`
	Absence      Interval `json:"absence,omitzero"`
}

// TokenWrite is a put of a new key that requires the recovery token of an earlier get.
type TokenWrite struct {
	Call
	Key string `json:"key"`
	// Source is the get that returned RequiredToken.
	Source        Interval `json:"source"`
	RequiredToken uint64   `json:"required_token"`
	// ReturnedToken is that of the acknowledgment or the rejection.
	ReturnedToken uint64 `json:"returned_token,omitempty"`
	// IsPresent is set if a get after a rejection returned the key.
	IsPresent bool `json:"is_present,omitempty"`
}

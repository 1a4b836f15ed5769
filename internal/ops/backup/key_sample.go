package backup

import (
	"errors"
	"fmt"
	"sync"
)

const maxExampleCount = 10

// ErrPartialTransactions refuses a restore or a revert that may leave some writes of a transaction without the others.
var ErrPartialTransactions = errors.New("the result would split transactions")

// KeySample counts keys, and lists up to maxExampleCount of them.
type KeySample struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// keyRecorder lets the shards in progress share the samples of a report.
type keyRecorder struct{ mutex sync.Mutex }

func (r *keyRecorder) recordKey(sample *KeySample, key []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sample.addKey(key)
}

func (s *KeySample) addKey(key []byte) {
	s.Count++
	if len(s.Examples) < maxExampleCount {
		s.Examples = append(s.Examples, string(key))
	}
}

func (s *KeySample) addSample(other KeySample) {
	s.Count += other.Count
	s.Examples = append(s.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(s.Examples))]...)
}

// checkSplit takes the keys of split tags.
func (s *KeySample) checkSplit(isAllowed bool) error {
	if s.Count == 0 || isAllowed {
		return nil
	}
	return fmt.Errorf("%w: it changes only some of the keys that share a tag with %.64q", ErrPartialTransactions, s.Examples)
}

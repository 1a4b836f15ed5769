package kv

import (
	"bytes"
	"strconv"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// maxSearchedStepKeyCount is the number of keys up to which stepKeys needs no map.
const maxSearchedStepKeyCount = 8

// stepKeys has the keys that the steps of one entry have read. Each is read once, and the shared additions to it are written
// once, so a step on a hot account costs no lookup in the engine.
type stepKeys struct {
	keys []stepKey
	// indexByKey is nil up to maxSearchedStepKeyCount keys.
	indexByKey map[string]int
	// text is scratch space.
	text []byte
}

type stepKey struct {
	key []byte
	// stored is the header in the Batch. It is valid if isLoaded is set, and counter and isInteger are if hasCounter is too.
	stored                          schema.Value
	counter                         int64
	isLoaded, hasCounter, isInteger bool
	// isChanged is set if counter has additions that the Batch lacks.
	isChanged bool
}

func (k *stepKeys) resetKeys() {
	clear(k.keys)
	k.keys, k.indexByKey = k.keys[:0], nil
}

// findKey returns nil if key has not been read.
func (k *stepKeys) findKey(key []byte) *stepKey {
	if k.indexByKey != nil {
		if index, isKnown := k.indexByKey[string(key)]; isKnown {
			return &k.keys[index]
		}
		return nil
	}
	for index := range k.keys {
		if bytes.Equal(k.keys[index].key, key) {
			return &k.keys[index]
		}
	}
	return nil
}

// addKey invalidates the earlier results of findKey.
func (k *stepKeys) addKey(key []byte) *stepKey {
	if k.keys = append(k.keys, stepKey{key: key}); len(k.keys) > maxSearchedStepKeyCount && k.indexByKey == nil {
		k.indexByKey = map[string]int{}
	}
	for index := len(k.indexByKey); k.indexByKey != nil && index < len(k.keys); index++ {
		k.indexByKey[string(k.keys[index].key)] = index
	}
	return &k.keys[len(k.keys)-1]
}

// loadKey returns a result that is valid until the next call. key must not change until the end of the entry.
func (s *transactionShard) loadKey(key []byte) (_ *stepKey, err error) {
	loaded := s.keys.findKey(key)
	if loaded == nil {
		loaded = s.keys.addKey(key)
	}
	if loaded.isLoaded {
		return loaded, nil
	}
	record, err := s.batch.readCachedRecord(s.handle, key)
	if err != nil {
		return nil, err
	}
	*loaded = stepKey{key: key, isLoaded: true, hasCounter: true, isInteger: true}
	if !record.Exists() {
		return loaded, nil
	}
	head := record.GetHead()
	loaded.stored, err = schema.DecodeValue(s.batch.key, head)
	loaded.counter, loaded.isInteger = command.ParseCounter(loaded.stored.Body)
	loaded.hasCounter, loaded.stored.Body = len(head) == record.GetValueSize(), nil
	return loaded, err
}

// loadCounter is loadKey for a key whose value matters.
func (s *transactionShard) loadCounter(key []byte) (*stepKey, error) {
	loaded, err := s.loadKey(key)
	if err != nil || loaded.hasCounter {
		return loaded, err
	}
	value, err := s.batch.readCounter(s.handle, key)
	loaded.counter, loaded.isInteger = command.ParseCounter(value.Body)
	loaded.hasCounter = err == nil
	return loaded, err
}

func (s *transactionShard) ReadVersion(key []byte) (base.Version, error) {
	loaded, err := s.loadKey(key)
	if err != nil {
		return 0, err
	}
	if loaded.isChanged {
		return s.version, nil
	}
	return loaded.stored.Version, nil
}

func (s *transactionShard) ReadCounter(key []byte) (counter int64, isInteger bool, err error) {
	loaded, err := s.loadCounter(key)
	if err != nil {
		return 0, false, err
	}
	return loaded.counter, loaded.isInteger, nil
}

func (s *transactionShard) HasTTL(key []byte) (bool, error) {
	loaded, err := s.loadKey(key)
	return err == nil && loaded.stored.Expiry.Deadline != 0, err
}

// releaseKey must precede any other access to key in the Batch.
func (s *transactionShard) releaseKey(key []byte) error {
	if loaded := s.keys.findKey(key); loaded != nil {
		return s.writeCounter(loaded)
	}
	return nil
}

func (s *transactionShard) writeCounter(loaded *stepKey) error {
	isChanged := loaded.isChanged
	if loaded.isLoaded, loaded.isChanged = false, false; !isChanged {
		return nil
	}
	header := schema.Value{Version: s.version, Expiry: loaded.stored.Expiry}
	if s.handle.reapplyState != nil { // Only a dropped transaction needs the origin.
		header.SumOrigin = loaded.stored.ComputeSumOrigin(s.version)
	}
	s.keys.text = strconv.AppendInt(s.keys.text[:0], loaded.counter, 10)
	return s.batch.writeKeyWithoutFeed(s.handle, &command.Write{Key: loaded.key, Value: s.keys.text}, header)
}

func (s *transactionShard) FinishEntry() error {
	for index := range s.keys.keys {
		if err := s.writeCounter(&s.keys.keys[index]); err != nil {
			return err
		}
	}
	return nil
}

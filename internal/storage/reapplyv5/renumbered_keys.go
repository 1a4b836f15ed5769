package reapplyv5

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/reapply"
)

// A part of a multi-tag transaction returns with a new version, because concurrent additions have no order. So does a part whose
// intent the promotion has retained, and which the new leaders finish. Such a key is renumbered: its version is of the
// promoted site, although no client has changed it. The later exported writes of the key may follow, and get new versions too.

const (
	// renumberedSuffix ends the ID of the record of a keyState.
	renumberedSuffix = "\x12"
	// originSuffix ends the ID of the record with the new and the exported version of the last write that was no commutative addition.
	originSuffix = "\x13"
	// unconfirmedBit replaces the exported version in the Payload of a keyState by its unconfirmedCount.
	unconfirmedBit = 1 << 63
)

// keyState describes a key that only renumbered writes have changed since the promotion. The zero value stands for any other key.
type keyState struct {
	isRenumbered bool
	// version is the key's, or zero if it is absent. exportedVersion is the highest that those writes had in the old site.
	version, exportedVersion base.Version
	// unconfirmedCount counts the retained intents that have written the key, and that no export has shown to have committed in
	// the old site. That may have aborted them, and continued from another value.
	unconfirmedCount int
}

// precedesWrite reports whether the key is in a state from which the old site continued to write.
func (k keyState) precedesWrite(write *command.ExportedWrite) bool {
	return k.isRenumbered && k.unconfirmedCount == 0 && k.exportedVersion <= write.Version
}

func (s recordSet) hasRenumberedKeys() bool {
	progress := s.state.FindProgress(s.generation)
	return progress != nil && progress.HasRenumberedKeys
}

// loadKeyState takes the current version of key.
func (s recordSet) loadKeyState(key []byte, current base.Version) (keyState, error) {
	if !s.hasRenumberedKeys() {
		return keyState{}, nil
	}
	record, isFound, err := s.loadKeyRecord(key, renumberedSuffix)
	switch {
	case !isFound || record.Transaction != current:
		return keyState{}, err
	case record.Payload&unconfirmedBit != 0:
		return keyState{isRenumbered: true, version: current, unconfirmedCount: int(record.Payload - unconfirmedBit)}, err
	default:
		return keyState{isRenumbered: true, version: current, exportedVersion: base.Version(record.Payload)}, err
	}
}

func (s recordSet) storeKeyState(key []byte, state keyState) {
	record := reapply.Record{Transaction: state.version, Payload: uint64(state.exportedVersion)}
	if state.unconfirmedCount > 0 {
		record.Payload = unconfirmedBit + uint64(state.unconfirmedCount)
	}
	s.state.FindProgress(s.generation).HasRenumberedKeys = true
	s.storeKeyRecord(key, renumberedSuffix, record)
}

// storeOrigin takes a write that has got version.
func (s recordSet) storeOrigin(write *command.ExportedWrite, version base.Version) {
	if !write.IsCommutative && !write.Delete {
		s.storeKeyRecord(write.Key, originSuffix, reapply.Record{Transaction: version, Payload: uint64(write.Version)})
	}
}

// findExportedOrigin returns the version that the old site gave the write of key with version, or zero.
func (s recordSet) findExportedOrigin(key []byte, version base.Version) (base.Version, error) {
	if !s.hasRenumberedKeys() {
		return 0, nil
	}
	record, _, err := s.loadKeyRecord(key, originSuffix)
	if record.Transaction != version {
		return 0, err
	}
	return base.Version(record.Payload), err
}

// planRenumbering precedes writes, which get version. It does the reads of the returned function, which updates the states of
// their keys. isConfirmed is unset for a retained intent.
func (s recordSet) planRenumbering(shard reapply.Shard, writes []command.ExportedWrite, version base.Version, isConfirmed bool) (func(), error) {
	states := make([]keyState, len(writes))
	for index := range writes {
		write := &writes[index]
		if write.IsCondition {
			continue
		}
		current, err := shard.ReadVersion(write.Key)
		if err != nil {
			return nil, err
		}
		state, err := s.loadKeyState(write.Key, current)
		if err != nil {
			return nil, err
		}
		if !state.isRenumbered && (current == 0 || shard.FindIssuingGeneration(current) <= s.generation) {
			state = keyState{isRenumbered: true, exportedVersion: current}
		}
		if state.version, state.exportedVersion = version, max(state.exportedVersion, write.Version); write.Delete {
			state.version = 0
		}
		if !isConfirmed {
			state.unconfirmedCount++
		}
		states[index] = state
	}
	return func() {
		for index, state := range states {
			if state.isRenumbered {
				s.storeKeyState(writes[index].Key, state)
			}
			if state.isRenumbered && isConfirmed {
				s.storeOrigin(&writes[index], version)
			}
		}
	}, nil
}

// confirmWrites takes the exported writes that a retained intent has performed with version. It must be called once for those.
func (s recordSet) confirmWrites(writes []command.ExportedWrite, version base.Version) error {
	records := make([]reapply.Record, len(writes))
	for index := range writes {
		var err error
		if records[index], _, err = s.loadKeyRecord(writes[index].Key, renumberedSuffix); err != nil {
			return err
		}
	}
	for index, record := range records {
		if write := &writes[index]; !write.IsCondition && record.Payload&unconfirmedBit != 0 {
			s.storeKeyState(write.Key, keyState{true, record.Transaction, write.Version, int(record.Payload-unconfirmedBit) - 1})
			s.storeOrigin(write, version)
		}
	}
	return nil
}

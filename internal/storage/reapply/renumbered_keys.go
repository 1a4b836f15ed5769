package reapply

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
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

// precedesPosition reports whether the key is in a state from which the old site continued to the transaction at position. The
// version of a write cannot tell that, because an export that is dropped again has both old and new versions.
func (k keyState) precedesPosition(position base.Version) bool {
	return k.isRenumbered && k.unconfirmedCount == 0 && k.exportedVersion <= position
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

// ValueOrigin says which site has written a value that is about to expire. Its expiry is a conflict only for the exports of earlier
// generations.
type ValueOrigin struct {
	// Version is the one that the old site gave the value if an export has renumbered it, and otherwise the current one.
	Version base.Version
	// RetainedGeneration, unless it is zero, has prepared the intent that wrote the value. Its export has not confirmed that write.
	RetainedGeneration base.Generation
	unconfirmedCount   int
}

// FindValueOrigin takes the current version of key.
func (s *State) FindValueOrigin(store RecordStore, key []byte, current base.Version) (ValueOrigin, error) {
	for index := range s.slots {
		generation := s.slots[index].Generation
		switch state, err := (recordSet{store, s, generation}).loadKeyState(key, current); {
		case state.unconfirmedCount > 0:
			return ValueOrigin{current, generation, state.unconfirmedCount}, err
		case state.isRenumbered || err != nil:
			return ValueOrigin{Version: state.exportedVersion}, err
		}
	}
	return ValueOrigin{Version: current}, nil
}

// RecordRetainedExpiry takes an origin with RetainedGeneration. The key is then as if the intent had deleted it: a conflict for
// later exported writes only until the export confirms that intent.
func (s *State) RecordRetainedExpiry(store RecordStore, key []byte, origin ValueOrigin) {
	recordSet{store, s, origin.RetainedGeneration}.storeKeyState(key, keyState{isRenumbered: true, unconfirmedCount: origin.unconfirmedCount})
}

func (s recordSet) storeKeyState(key []byte, state keyState) {
	record := Record{Transaction: state.version, Payload: uint64(state.exportedVersion)}
	if state.unconfirmedCount > 0 {
		record.Payload = unconfirmedBit + uint64(state.unconfirmedCount)
	}
	s.state.FindProgress(s.generation).HasRenumberedKeys = true
	s.storeKeyRecord(key, renumberedSuffix, record)
}

// storeOrigin takes a write that has got version.
func (s recordSet) storeOrigin(write *command.ExportedWrite, version base.Version) {
	if !write.IsCommutative && !write.Delete {
		s.storeKeyRecord(write.Key, originSuffix, Record{Transaction: version, Payload: uint64(write.Version)})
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
// their keys. header is that of their exported transaction, or nil for a retained intent.
func (s recordSet) planRenumbering(shard Shard, writes []command.ExportedWrite, version base.Version, header *command.Reapplication) (func(), error) {
	isConfirmed, diverged := header != nil, VersionRange{}
	if isConfirmed {
		diverged = VersionRange{header.FirstDiverged, header.LastDiverged}
	}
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
		if !state.isRenumbered && (current == 0 || shard.FindIssuingGeneration(current) <= s.generation && !diverged.containsVersion(current)) {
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

// confirmWrites takes the exported part that a retained intent has written with version. It must be called once for that. An addition
// in a diverged shard stays unconfirmed, because its counter may include a diverged one.
func (s recordSet) confirmWrites(part *command.Reapplication, version base.Version) error {
	writes := part.Writes
	records := make([]Record, len(writes))
	for index := range writes {
		var err error
		if records[index], _, err = s.loadKeyRecord(writes[index].Key, renumberedSuffix); err != nil {
			return err
		}
	}
	for index, record := range records {
		if write := &writes[index]; !write.IsCondition && record.Payload&unconfirmedBit != 0 && (write.Delta == nil || part.LastDiverged == 0) {
			s.storeKeyState(write.Key, keyState{true, record.Transaction, write.Version, int(record.Payload-unconfirmedBit) - 1})
			s.storeOrigin(write, version)
		}
	}
	return nil
}

// ForgetRenumbering takes a key that one entry has renumbered for the export of generation, and then changes otherwise. Both
// writes have the same version.
func ForgetRenumbering(store RecordStore, generation base.Generation, key []byte) {
	store.DeleteRecord(append(makeKeyPrefix(generation, key), renumberedSuffix...))
}

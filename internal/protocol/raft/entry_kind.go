package raft

import (
	"bytes"
	"slices"
)

// EntryKind determines the meaning of Entry.Data. Its values are stored, in entryKindBits bits.
type EntryKind uint8

const (
	// EntryNormal holds a command, which is opaque to this package.
	EntryNormal EntryKind = iota
	// EntryNoop is the first entry of a leader's term, or comes from ProposeNoop.
	EntryNoop
	// EntryConfig holds an encoded Config.
	EntryConfig
	// EntryMarker holds the state ID of a recovery marker.
	EntryMarker
	// EntryVerification holds a token that marks the log position at which the Hosts compare their replicas.
	EntryVerification
	// EntrySalvage holds the plan of a salvage, which is opaque to this package.
	EntrySalvage
	entryKindCount
)

func (k EntryKind) String() string {
	return [...]string{"normal", "noop", "config", "marker", "verification", "salvage"}[k]
}

// Cluster versions 1 and 2 know only the kinds up to EntryMarker. Their legacy encoding of a later kind is a no-op whose
// data identifies the kind.
const (
	verificationTokenSize = 8
	legacySalvagePrefix   = "salvage plan"
	// legacyPinData is the only other data of a no-op that has verificationTokenSize bytes.
	legacyPinData = "pin-next"
)

// decodeLegacyKind gives a decoded no-op the kind that its data identifies.
func (e *Entry) decodeLegacyKind() {
	if plan, isSalvage := bytes.CutPrefix(e.Data, []byte(legacySalvagePrefix)); isSalvage {
		e.Kind, e.Data, e.hasLegacyEncoding = EntrySalvage, plan, true
	} else if len(e.Data) == verificationTokenSize && string(e.Data) != legacyPinData {
		e.Kind, e.hasLegacyEncoding = EntryVerification, true
	}
}

// encodeLegacyData returns the data of the no-op that decodeLegacyKind turns into e.
func (e *Entry) encodeLegacyData() []byte {
	if e.Kind == EntrySalvage {
		return slices.Concat([]byte(legacySalvagePrefix), e.Data)
	}
	return e.Data
}

package raft

import (
	"math"
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/invariants"
)

const (
	// minEncodedEntrySize is the size of an entry with one-byte fields and no data.
	minEncodedEntrySize = 4
	// maxLogIndex keeps index arithmetic on decoded values from overflowing.
	maxLogIndex = 1 << 62
	// entryKindBits is the width of an entry's kind. Its epoch is in the higher bits of the same varint.
	entryKindBits = 3
	// epochPrefix starts a ImageMeta that has an epoch. No encoded index starts with it, because it is a
	// varint of zero with a redundant byte.
	epochPrefix = "\x80\x00"
	// logOnlyIndexBit holds IsLogOnly in the index of an encoded ImageMeta, whose stored format has no flags.
	logOnlyIndexBit = 1 << 63
	// recoveriesBit is set in the encoded NextSerial of a Config if its Recoveries follow.
	recoveriesBit = 1 << 32
	// unconfirmedRemovalBit holds HasUnconfirmedRemoval in the same number.
	unconfirmedRemovalBit = 1 << 33
	// exactTimeBit holds HasExactTime in the encoded Time of an Entry.
	exactTimeBit = 1 << 32
)

func readIndex(reader *codec.Reader) base.LogIndex {
	return base.LogIndex(reader.ReadBounded(maxLogIndex))
}

// AppendReplicaID encodes id, typically in three bytes.
func AppendReplicaID(buffer []byte, id base.ReplicaID) []byte {
	buffer = codec.AppendUvarint(buffer, id.GetNode())
	buffer = codec.AppendUvarint(buffer, id.GetStore().GetStoreSerial())
	return codec.AppendUvarint(buffer, id.GetSerial())
}

// ReadReplicaID decodes what AppendReplicaID wrote.
func ReadReplicaID(reader *codec.Reader) base.ReplicaID {
	node := base.NodeID(reader.ReadBounded(math.MaxUint16))
	storeSerial := base.StoreSerial(reader.ReadBounded(math.MaxUint16))
	return base.MakeReplicaID(base.MakeStoreID(node, storeSerial), uint32(reader.ReadBounded(math.MaxUint32)))
}

// AppendEntryID encodes id.
func AppendEntryID(buffer []byte, id EntryID) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, id.Index), id.Term)
}

// ReadEntryID decodes what AppendEntryID wrote.
func ReadEntryID(reader *codec.Reader) EntryID {
	return EntryID{Index: readIndex(reader), Term: base.Term(reader.ReadUvarint())}
}

// AppendEntries encodes entries, whose indexes must be consecutive.
func AppendEntries(buffer []byte, entries []Entry) []byte {
	buffer = codec.AppendUvarint(buffer, len(entries))
	if len(entries) > 0 {
		buffer = codec.AppendUvarint(buffer, entries[0].Index)
	}
	for i := range entries {
		entry := &entries[i]
		kind, data := entry.Kind, entry.Data
		if entry.hasLegacyEncoding {
			kind, data = EntryNoop, entry.encodeLegacyData()
		}
		flaggedTime := uint64(entry.Time)
		if entry.HasExactTime {
			flaggedTime |= exactTimeBit
		}
		buffer = codec.AppendUvarint(buffer, entry.Term)
		buffer = codec.AppendUvarint(buffer, uint64(entry.Epoch)<<entryKindBits|uint64(kind))
		buffer = codec.AppendUvarint(buffer, flaggedTime)
		buffer = codec.AppendBytes(buffer, data)
	}
	return buffer
}

// ReadEntries decodes what AppendEntries wrote into reuse[:0]; reuse may be nil. Each Data aliases the
// input. It validates the data of configurations, markers and verifications.
func ReadEntries(reader *codec.Reader, reuse []Entry) []Entry {
	count := int(reader.ReadBounded(uint64(reader.GetRemaining() / minEncodedEntrySize)))
	if count == 0 {
		return reuse[:0]
	}
	entries := slices.Grow(reuse[:0], count)
	firstIndex := readIndex(reader)
	for i := range count {
		term, epochAndKind := reader.ReadUvarint(), reader.ReadBounded(uint64(base.MaxEpoch)<<entryKindBits-1)
		flaggedTime := reader.ReadBounded(exactTimeBit | math.MaxUint32)
		entry := Entry{
			Index: firstIndex + base.LogIndex(i),
			Term:  base.Term(term),
			Kind:  EntryKind(epochAndKind % (1 << entryKindBits)),
			Epoch: base.Epoch(epochAndKind >> entryKindBits),
			Time:  uint32(flaggedTime),
			Data:  reader.ReadBytes(),
		}
		entry.HasExactTime = flaggedTime&exactTimeBit != 0
		if len(entry.Data) == 0 {
			entry.Data = nil
		} else if entry.Kind == EntryNoop {
			entry.decodeLegacyKind()
		}
		if entry.Index == 0 || !entry.hasValidData() || reader.GetError() != nil {
			reader.Fail()
			return entries[:0]
		}
		entries = append(entries, entry)
	}
	return entries
}

func (e *Entry) hasValidData() bool {
	reader := codec.MakeReader(e.Data)
	switch e.Kind {
	case EntryConfig:
		// The annotation of Group.ForceConfig is optional.
		return ReadConfig(&reader) != nil && (reader.GetRemaining() == 0 || len(reader.ReadBytes()) > 0) && reader.Finish() == nil
	case EntryMarker:
		reader.ReadUvarint()
		return reader.Finish() == nil
	case EntryVerification:
		return len(e.Data) == verificationTokenSize
	default:
		return e.Kind < entryKindCount
	}
}

// DecodeConfig returns the configuration of a valid EntryConfig.
func (e *Entry) DecodeConfig() *Config {
	reader := codec.MakeReader(e.Data)
	config := ReadConfig(&reader)
	if config == nil {
		invariants.Failf("entry index=%d term=%d holds no valid configuration", e.Index, e.Term)
	}
	return config
}

// DecodeToken returns the token of a valid EntryVerification.
func (e *Entry) DecodeToken() uint64 {
	reader := codec.MakeReader(e.Data)
	return reader.ReadUint64()
}

// DecodeMarker returns the state ID of a valid EntryMarker.
func (e *Entry) DecodeMarker() base.StateID {
	reader := codec.MakeReader(e.Data)
	return base.StateID(reader.ReadUvarint())
}

// The bits of the last byte of an encoded Member.
const (
	flagOutgoingVoter byte = 1 << iota
	flagSuspended
	flagLogOnly
	flagNeedsPartner
)

func encodeMemberFlags(member Member) (flags byte) {
	if member.OutgoingVoter {
		flags |= flagOutgoingVoter
	}
	if member.Suspended {
		flags |= flagSuspended
	}
	if member.LogOnly {
		flags |= flagLogOnly
	}
	if member.NeedsPartner {
		flags |= flagNeedsPartner
	}
	return flags
}

// AppendConfig encodes config, which may be nil.
func AppendConfig(buffer []byte, config *Config) []byte {
	if config == nil || len(config.Members) == 0 {
		return append(buffer, 0)
	}
	buffer = codec.AppendUvarint(buffer, len(config.Members))
	for _, member := range config.Members {
		buffer = AppendReplicaID(buffer, member.ID)
		buffer = append(buffer, byte(member.Site))
		buffer = codec.AppendBool(buffer, member.Voter)
		buffer = append(buffer, encodeMemberFlags(member))
	}
	flaggedSerial := uint64(config.NextSerial)
	if config.HasUnconfirmedRemoval {
		flaggedSerial |= unconfirmedRemovalBit
	}
	if len(config.Recoveries) == 0 {
		return codec.AppendUvarint(buffer, flaggedSerial)
	}
	return appendRecoveries(codec.AppendUvarint(buffer, recoveriesBit|flaggedSerial), config.Recoveries)
}

// ReadConfig decodes and validates what AppendConfig wrote. It returns nil for an empty configuration
// and on failure.
func ReadConfig(reader *codec.Reader) *Config {
	count := reader.ReadBounded(MaxMemberCount)
	if count == 0 {
		return nil
	}
	config := &Config{Members: make([]Member, count)}
	for i := range config.Members {
		config.Members[i] = Member{
			ID: ReadReplicaID(reader), Site: base.SiteID(reader.ReadUint8()),
			Voter: reader.ReadBool(),
		}
		flags := reader.ReadUint8()
		config.Members[i].OutgoingVoter = flags&flagOutgoingVoter != 0
		config.Members[i].Suspended = flags&flagSuspended != 0
		config.Members[i].LogOnly = flags&flagLogOnly != 0
		config.Members[i].NeedsPartner = flags&flagNeedsPartner != 0
	}
	flaggedSerial := reader.ReadBounded(unconfirmedRemovalBit | recoveriesBit | math.MaxUint32)
	config.NextSerial, config.HasUnconfirmedRemoval = uint32(flaggedSerial), flaggedSerial&unconfirmedRemovalBit != 0
	if flaggedSerial&recoveriesBit != 0 {
		config.Recoveries = readRecoveries(reader)
	}
	if reader.GetError() != nil || config.Validate() != nil {
		reader.Fail()
		return nil
	}
	return config
}

// AppendHardState encodes state.
func AppendHardState(buffer []byte, state HardState) []byte {
	buffer = AppendReplicaID(codec.AppendUvarint(buffer, state.Term), state.Vote)
	return codec.AppendUvarint(buffer, state.Commit)
}

// ReadHardState decodes what AppendHardState wrote.
func ReadHardState(reader *codec.Reader) HardState {
	return HardState{Term: base.Term(reader.ReadUvarint()), Vote: ReadReplicaID(reader), Commit: readIndex(reader)}
}

// AppendImageMeta encodes meta.
func AppendImageMeta(buffer []byte, meta ImageMeta) []byte {
	if meta.Epoch != 0 {
		buffer = codec.AppendUvarint(append(buffer, epochPrefix...), meta.Epoch)
	}
	if meta.IsLogOnly {
		meta.Index |= logOnlyIndexBit
	}
	return codec.AppendUvarint(AppendConfig(AppendEntryID(buffer, meta.EntryID), meta.Config), meta.Marker)
}

// ReadImageMeta decodes what AppendImageMeta wrote.
func ReadImageMeta(reader *codec.Reader) ImageMeta {
	var epoch base.Epoch
	if rest := *reader; string(rest.ReadFixed(len(epochPrefix))) == epochPrefix {
		epoch = base.ReadEpoch(&rest)
		*reader = rest
	}
	index := base.LogIndex(reader.ReadUvarint())
	if index&^logOnlyIndexBit > maxLogIndex {
		reader.Fail()
	}
	return ImageMeta{
		EntryID: EntryID{Index: index &^ logOnlyIndexBit, Term: base.Term(reader.ReadUvarint())},
		Config:  ReadConfig(reader), Marker: base.StateID(reader.ReadUvarint()), IsLogOnly: index&logOnlyIndexBit != 0,
		Epoch: epoch,
	}
}

// The bits of the second byte of an encoded Message.
const (
	messageFlagReject byte = 1 << iota
	messageFlagLogOnly
	messageFlagRepresentsSite
	// messageFlagConfig needs version.V3.
	messageFlagConfig
)

func encodeMessageFlags(message *Message) (flags byte) {
	if message.Reject {
		flags |= messageFlagReject
	}
	if message.IsLogOnly {
		flags |= messageFlagLogOnly
	}
	if message.RepresentsSite {
		flags |= messageFlagRepresentsSite
	}
	if message.Config != nil {
		flags |= messageFlagConfig
	}
	return flags
}

// AppendMessage encodes message.
func AppendMessage(buffer []byte, message *Message) []byte {
	buffer = append(buffer, byte(message.Type), encodeMessageFlags(message))
	buffer = AppendReplicaID(AppendReplicaID(buffer, message.From), message.To)
	buffer = codec.AppendUvarint(buffer, message.Term)
	buffer = codec.AppendUvarint(buffer, message.Index)
	buffer = codec.AppendUvarint(buffer, message.LogTerm)
	buffer = codec.AppendUvarint(buffer, message.Commit)
	buffer = codec.AppendUvarint(buffer, message.Retain)
	buffer = codec.AppendUvarint(buffer, message.Context)
	buffer = AppendEntries(buffer, message.Entries)
	if message.Config != nil {
		buffer = AppendConfig(buffer, message.Config)
	}
	return buffer
}

// IsAcknowledgment reports whether encoded starts like a MessageAppendResponse without Reject.
func IsAcknowledgment(encoded []byte) bool {
	return len(encoded) > 1 && MessageType(encoded[0]) == MessageAppendResponse && encoded[1]&messageFlagReject == 0
}

// ReadMessage decodes what AppendMessage wrote. It reuses message.Entries, and each Data aliases the input.
func ReadMessage(reader *codec.Reader, message *Message) {
	messageType := MessageType(reader.ReadBounded(uint64(messageTypeCount - 1)))
	flags := byte(reader.ReadBounded(uint64(messageFlagReject | messageFlagLogOnly | messageFlagRepresentsSite | messageFlagConfig)))
	*message = Message{
		Type:      messageType,
		Reject:    flags&messageFlagReject != 0,
		IsLogOnly: flags&messageFlagLogOnly != 0,
		From:      ReadReplicaID(reader),
		To:        ReadReplicaID(reader),
		Term:      base.Term(reader.ReadUvarint()),
		Index:     readIndex(reader),
		LogTerm:   base.Term(reader.ReadUvarint()),
		Commit:    readIndex(reader),
		Retain:    readIndex(reader),
		Context:   reader.ReadUvarint(),
		Entries:   ReadEntries(reader, message.Entries),
	}
	message.RepresentsSite = flags&messageFlagRepresentsSite != 0
	if flags&messageFlagConfig != 0 {
		message.Config = ReadConfig(reader)
	}
	if len(message.Entries) > 0 && message.Entries[0].Index != message.Index+1 {
		reader.Fail()
	}
}

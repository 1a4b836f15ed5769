package reapply

import (
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Event is something that a client's command did, and that leaves no trace in the keys.
type Event uint8

const (
	// KeyDeleted includes the expiry of a value that a client wrote.
	KeyDeleted Event = iota
	// KeyInCondition means that an applied command had a condition on the key, and did not write it.
	KeyInCondition
	// RequestRejected means that a command with the request ID wrote nothing.
	RequestRejected
	// WriteRejected means that such a command had a write of the key.
	WriteRejected
)

// Evidence says whether an Event has occurred.
type Evidence uint8

const (
	// EventAbsent means that it has not occurred.
	EventAbsent Evidence = iota
	// EventUnknown means that the shard has not recorded all events of that kind.
	EventUnknown
	// EventFound means that it has occurred.
	EventFound
)

// Context describes a shard at the entry that decides a transaction.
type Context struct {
	// LastGeneration is the one that the last promotion ended.
	LastGeneration base.Generation
	// ClientGeneration is that of the last command of a client, a restore or a revert. It is zero before the first.
	ClientGeneration base.Generation
	Epoch            base.Epoch
	// HasExpiredRequests is set if the shard may have forgotten a request ID, and HasExpiringKeys if it has had a ttl.
	HasExpiredRequests, HasExpiringKeys bool
}

// Shard is the storage of one shard, while it applies one entry.
type Shard interface {
	RecordStore
	// ReadVersion returns zero for an absent key.
	ReadVersion(key []byte) (base.Version, error)
	// FindRequest returns the first result of a remembered request ID.
	FindRequest(requestID []byte) (result command.Result, isFound bool, err error)
	// FindEvent searches the generations after generation. subject is a key or a request ID.
	FindEvent(generation base.Generation, event Event, subject []byte) (Evidence, error)
	// FindSupersededWrite returns the index of a write whose outcome a restore or a revert since the promotion has decided, or -1.
	FindSupersededWrite(rules *command.ReapplicationRules, writes []command.ExportedWrite) (int, error)
	// FindIssuingGeneration returns the generation that issued version.
	FindIssuingGeneration(version base.Version) base.Generation
	// InstallContents performs the writes of part, and stores its request IDs. firstEpoch is Progress.FirstEpoch. After an
	// error it has changed nothing.
	InstallContents(part *command.Reapplication, firstEpoch base.Epoch) error
}

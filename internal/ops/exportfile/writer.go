// Package exportfile reads and writes the JSON Lines that hold the writes which a promotion dropped or removed.
package exportfile

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
	"github.com/puvela/twinkv/internal/failover/reconcile"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// Origin names the generation that acknowledged the writes of an export.
type Origin struct {
	ClusterID  string          `json:"cluster_id"`
	Generation base.Generation `json:"generation"`
}

func formatClusterID(id uint64) string { return fmt.Sprintf("%016x", id) }

// MakeOrigin returns the generation that plan ended.
func MakeOrigin(plan *failoverpb.Plan) Origin {
	return Origin{formatClusterID(plan.Membership.ClusterId), base.Generation(plan.Membership.Generation - 1)}
}

// line has a write, a condition or neither, and a request ID if it has one. Version is that of each.
type line struct {
	jsonapi.Key
	jsonapi.Value
	ConditionKey       *string      `json:"condition_key,omitempty"`
	BinaryConditionKey []byte       `json:"condition_key_base64,omitempty"`
	Absent             bool         `json:"absent,omitzero"`
	Delete             bool         `json:"delete"`
	Version            base.Version `json:"version"`
	Shard              base.ShardID `json:"shard"`
	RequestID          *string      `json:"request_id,omitempty"`
	BinaryRequestID    []byte       `json:"request_id_base64,omitempty"`
	Fingerprint        uint64       `json:"request_fingerprint,omitzero,string"`
	Counters           []int64      `json:"request_counters,omitempty"`
	PastEpochs         string       `json:"request_epochs,omitzero"`
	Time               time.Time    `json:"time,omitzero"`
	Committed          bool         `json:"committed"`
	// ExpiresAt and TTL are the fields of the write's command.Expiry.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	TTL       int64     `json:"ttl_ms,omitzero"`
	// Add is the amount that produced the value. Min and Max are its bounds, if it had any and the line has Command.
	Add         *int64 `json:"add,omitempty"`
	Min         *int64 `json:"min,omitempty"`
	Max         *int64 `json:"max,omitempty"`
	Commutative bool   `json:"commutative,omitzero"`
	HadTTL      bool   `json:"had_ttl,omitzero"`
	// ExpiryOf is an element of expiryOriginNames.
	ExpiryOf string `json:"expiry_of,omitzero"`
	// ValueUnknown is command.ExportedWrite.IsValueUnknown.
	ValueUnknown bool `json:"value_unknown,omitzero"`
	// SumAfter and SumOfAbsentKey are the fields of the write's command.SumOrigin.
	SumAfter       base.Version `json:"sum_after,omitzero"`
	SumOfAbsentKey bool         `json:"sum_of_absent_key,omitzero"`
	// Update is command.ExportedWrite.IsUpdate.
	Update bool `json:"update,omitzero"`
	// OriginalPosition is that field of command.ExportedWrite.
	OriginalPosition base.Version `json:"original_position,omitzero"`
	// Discard is reconcile.Write.Discard.
	Discard *discard `json:"discard,omitempty"`
	// A piece is LineCount consecutive lines with the same Shard and Transaction. A transaction is consecutive pieces,
	// of which all but the last have Continued.
	Transaction base.Version `json:"transaction"`
	LineCount   int          `json:"line_count"`
	Continued   bool         `json:"continued,omitzero"`
	// Previous is command.Reapplication.Previous.
	Previous base.Version `json:"previous,omitzero"`
	transactionRules
	Origin
}

var expiryOriginNames = []string{command.ExpiryOriginUnknown: "", command.ExpiryOfCommand: "command", command.ExpiryOfCounter: "counter"}

type discard struct {
	Time   time.Time `json:"time"`
	Actor  string    `json:"actor"`
	Reason string    `json:"reason"`
}

// transactionRules are the same on all lines of a transaction. They are fields of reconcile.Write.
type transactionRules struct {
	Unproven            bool            `json:"unproven,omitzero"`
	Merged              bool            `json:"merged,omitzero"`
	LacksRejections     bool            `json:"lacks_rejections,omitzero"`
	FollowsRestore      bool            `json:"follows_restore,omitzero"`
	Unconditional       bool            `json:"unconditional,omitzero"`
	ListsConditions     bool            `json:"lists_conditions,omitzero"`
	After               base.Version    `json:"after,omitzero"`
	ResumedAt           base.Version    `json:"resumed_at,omitzero"`
	ComparedAt          base.Version    `json:"compared_at,omitzero"`
	FirstDiverged       base.Version    `json:"first_diverged,omitzero"`
	LastDiverged        base.Version    `json:"last_diverged,omitzero"`
	Epoch               base.Epoch      `json:"epoch,omitzero,string"`
	Command             bool            `json:"command,omitzero"`
	Rejected            bool            `json:"rejected,omitzero"`
	Resolved            bool            `json:"resolved,omitzero"`
	OriginalGeneration  base.Generation `json:"original_generation,omitzero"`
	OriginalTransaction base.Version    `json:"original_transaction,omitzero"`
	OriginalSequence    uint64          `json:"original_sequence,omitzero"`
	Part                part            `json:"part,omitzero"`
}

// part has the fields of a command.ExportedPart.
type part struct {
	Home        base.ShardID `json:"home"`
	Term        base.Term    `json:"term"`
	Sequence    uint64       `json:"sequence"`
	ShardCount  int32        `json:"shard_count,omitzero"`
	VoteVersion base.Version `json:"vote_version"`
	VoteStep    int32        `json:"vote_step,omitzero"`
	WriteStep   int32        `json:"write_step,omitzero"`
	CommitEpoch base.Epoch   `json:"commit_epoch,omitzero,string"`
	Fingerprint uint64       `json:"fingerprint,omitzero,string"`
}

func makePart(p command.ExportedPart) part {
	return part{p.Home, p.Term, p.Sequence, int32(p.PartCount), p.VoteVersion, int32(p.VoteStep), int32(p.WriteStep), p.CommitEpoch, p.Fingerprint}
}

func (p *part) convertToExportedPart() command.ExportedPart {
	return command.ExportedPart{
		Attempt: command.Attempt{Term: p.Term, Sequence: p.Sequence, Home: p.Home}, VoteVersion: p.VoteVersion, VoteStep: int(p.VoteStep),
		WriteStep: int(p.WriteStep), CommitEpoch: p.CommitEpoch, PartCount: int(p.ShardCount), Fingerprint: p.Fingerprint,
	}
}

const (
	// lineOverhead is about the memory of a line without its key, value and request ID.
	lineOverhead = 256
	// maxResidentSize bounds the lines of one transaction in memory. It exceeds those of any client's transaction.
	maxResidentSize = 16 << 20
)

func (l *line) estimateSize() int {
	size := lineOverhead + len(l.Key.Binary) + len(l.Value.Binary) + len(l.BinaryRequestID) + len(l.BinaryConditionKey)
	for _, text := range [...]*string{l.Key.Text, l.Value.Text, l.RequestID, l.ConditionKey} {
		if text != nil {
			size += len(*text)
		}
	}
	return size
}

// makeLine returns a line that aliases write.
func makeLine(write *command.ExportedWrite) line {
	result := line{Delete: write.Delete, Absent: write.IsAbsent, Version: write.Version, ExpiresAt: write.Expiry.GetTime(), TTL: write.Expiry.TTL}
	if result.Update = write.IsUpdate; len(write.Key) == 0 {
		return result
	}
	if write.IsCondition {
		result.ConditionKey, result.BinaryConditionKey = jsonapi.EncodeBytes(write.Key)
		return result
	}
	result.Key.Text, result.Key.Binary = jsonapi.EncodeBytes(write.Key)
	if delta := write.Delta; delta != nil {
		result.Add, result.Commutative, result.HadTTL = new(delta.Amount), write.IsCommutative, write.HadTTL
		result.Min, result.Max = delta.GetBounds()
	}
	result.ExpiryOf, result.ValueUnknown = expiryOriginNames[write.ExpiryOrigin], write.IsValueUnknown
	result.SumAfter, result.SumOfAbsentKey, result.OriginalPosition = write.SumOrigin.Version, write.SumOrigin.WasAbsent, write.OriginalPosition
	if hasUnknownSum := write.Delta != nil && len(write.Value) == 0; !write.Delete && !hasUnknownSum {
		result.Value.Text, result.Value.Binary = jsonapi.EncodeBytes(write.Value)
	}
	return result
}

func (l *line) setRequest(requestID []byte, fingerprint uint64, counters command.Counters, pastEpochs command.PastEpochs) {
	if len(requestID) > 0 {
		l.RequestID, l.BinaryRequestID = jsonapi.EncodeBytes(requestID)
		l.Fingerprint, l.Counters, l.PastEpochs = fingerprint, counters.ListValues(), pastEpochs.String()
	}
}

// Writer encodes an export.
type Writer struct {
	output *bufio.Writer
	origin Origin
	// pending are the lines of transaction in shard, whose number is not known yet.
	pending     []encodedLine
	pendingSize int
	shard       base.ShardID
	transaction base.Version
	part        part
	// position is a buffer for appendPosition.
	position []byte
	// dropped is the encoder of WriteDropped.
	dropped lineEncoder
	// lastTransactions has the last finished one of each shard that is no part.
	lastTransactions map[base.ShardID]base.Version
}

// NewWriter returns a Writer on which the caller must call Flush.
func NewWriter(output io.Writer, origin Origin) *Writer {
	return &Writer{
		output: bufio.NewWriterSize(output, 1<<20), origin: origin, dropped: lineEncoder{origin: origin},
		lastTransactions: map[base.ShardID]base.Version{},
	}
}

// WriteDropped adds a write from reconcile.ExportWrites.
func (w *Writer) WriteDropped(write *reconcile.Write) error {
	next := makeLine(&write.ExportedWrite)
	next.Time, next.Committed = write.Time, write.Committed
	next.transactionRules = transactionRules{
		Unproven: write.IsUnproven, Merged: write.Rules.IsMerged, FollowsRestore: write.FollowsRestore,
		Unconditional: write.Rules.IsUnconditional, After: write.After, ResumedAt: write.ResumedAt,
		ListsConditions: !write.LacksConditions && !write.Rules.IsUnconditional,
		ComparedAt:      write.Rules.ComparedAt, FirstDiverged: write.Rules.FirstDiverged, LastDiverged: write.Rules.LastDiverged,
		Epoch: write.Rules.Epoch, Command: write.Rules.IsCommand, Rejected: write.Rules.IsRejection, LacksRejections: write.Rules.LacksRejections,
		OriginalGeneration: write.Rules.OriginalGeneration, OriginalTransaction: write.Rules.OriginalVersion,
		OriginalSequence: write.Rules.OriginalSequence, Part: makePart(write.Rules.Part),
	}
	next.setRequest(write.RequestID, write.Fingerprint, write.Counters, write.PastEpochs)
	if write.Rules.IsDroppedDiscard() {
		next.Discard = &discard{time.UnixMilli(write.Discard.UnixMilli).UTC(), write.Discard.Actor, write.Discard.Reason}
	}
	w.dropped.lines, w.dropped.err = w.dropped.lines[:0], nil
	w.dropped.addLine(write.Shard, write.Transaction, &next)
	return w.addLines(&w.dropped)
}

// addLines continues the previous transaction with each line of encoder whose shard, transaction and part are the same.
func (w *Writer) addLines(encoder *lineEncoder) error {
	if encoder.err != nil {
		return encoder.err
	}
	for index := range encoder.lines {
		next := &encoder.lines[index]
		if isSame := next.shard == w.shard && next.transaction == w.transaction && next.part == w.part; !isSame || w.pendingSize > maxResidentSize {
			if err := w.encodePending(isSame); err != nil {
				return err
			}
		}
		w.shard, w.transaction, w.part, w.pending = next.shard, next.transaction, next.part, append(w.pending, *next)
		w.pendingSize += next.estimatedSize
	}
	return nil
}

func (w *Writer) encodePending(isContinued bool) error {
	var previous base.Version
	if last := w.lastTransactions[w.shard]; last < w.transaction && w.part == (part{}) {
		previous = last
	}
	w.position = appendPosition(w.position[:0], len(w.pending), isContinued, previous)
	for index := range w.pending {
		next := &w.pending[index]
		for _, text := range [...][]byte{next.text[:next.positionOffset], w.position, next.text[next.positionOffset:]} {
			if _, err := w.output.Write(text); err != nil {
				return err
			}
		}
	}
	if !isContinued && len(w.pending) > 0 && w.part == (part{}) {
		w.lastTransactions[w.shard] = w.transaction
	}
	clear(w.pending)
	w.pending, w.pendingSize = w.pending[:0], 0
	return nil
}

// Flush ends the last transaction, and writes all buffered lines.
func (w *Writer) Flush() error { return cmp.Or(w.encodePending(false), w.output.Flush()) }

// Abort replaces Flush after an error. The last transaction may lack lines, so it is left open, and a reader refuses it.
func (w *Writer) Abort() error { return cmp.Or(w.encodePending(true), w.output.Flush()) }

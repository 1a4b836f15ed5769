package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/removal"
	"github.com/puvela/twinkv/internal/storage/schema"
)

const (
	// DefaultRemovalStepSize is a maxSize for RemovalPlanner.PlanStep at which a step takes milliseconds.
	DefaultRemovalStepSize = 2 << 20
	// A step counts these sizes for the time of a lookup and of a scanned record.
	removalLookupSize = 512
	removalRecordSize = 64
	// skippedRequestSize is that of a request ID of which a scan decodes only the epoch.
	skippedRequestSize = 8
	// maxRestoredHashCount bounds RemovalPlanner.restoredHashes at about 2 MiB.
	maxRestoredHashCount = 1 << 17
	// restoredSizeDivisor applies to the size of a restored value, which a step copies only if it is in the write buffer.
	restoredSizeDivisor = 8
)

// ErrRemovalNotReady reports a shard that has no running removal, or that must first end a job.
var ErrRemovalNotReady = errors.New("no removal awaits a step")

// IsPlanningFailure reports whether an error of a RemovalPlanner concerns only its replica.
func IsPlanningFailure(err error) bool {
	return errors.Is(err, ErrRemovalNotReady) || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrHistoryExpired) || errors.Is(err, ErrShardNotFound)
}

// LacksRemovalHistory reports whether shard has a running removal, and not the history to plan it.
func (s *Store) LacksRemovalHistory(shard base.ShardID) bool {
	record := s.getCommitted(shard)
	return record.removals.IsRunning() && record.removals.Target < record.HistoryStart
}

// CountRequests returns an upper bound of the request IDs that shard remembers, from memory.
func (s *Store) CountRequests(shard base.ShardID) (total int) {
	for _, count := range s.getCommitted(shard).clock.recordCounts {
		total += int(count)
	}
	return total
}

// RemovalPlanner computes the remaining steps of a running removal, from a view of the shard. It needs no feedback from
// their application. Its methods are safe on any one goroutine at a time.
type RemovalPlanner struct {
	image  *Image
	target base.Epoch
	// phase and set describe the removal after the planned steps.
	phase command.RemovalPhase
	set   removal.Set
	// reader is used with command.RemovalStoring, and the other fields afterwards.
	reader       *RemovalReader
	changes      changeScanner
	transactions transactionUndo
	// restoredHashes has the hash of each changed key so far that existed at target. It is incomplete at maxRestoredHashCount.
	restoredHashes map[uint64]struct{}
	// nextRequest is the engine key at which the deletion of request IDs continues.
	nextRequest []byte
	// hasVersion6 is unset if a replica may not decode command.ExportedWrite.IsValueUnknown.
	hasVersion6 bool
}

// OpenRemovalPlanner starts at the beginning of the current phase. The caller must close the result.
func (s *Store) OpenRemovalPlanner(shard base.ShardID) (*RemovalPlanner, error) {
	image, err := s.OpenView(shard)
	if err != nil {
		return nil, err
	}
	planner, err := newRemovalPlanner(image)
	if err != nil {
		return nil, errors.Join(s.damage.observeError(shard, err), image.Close())
	}
	if planner.hasVersion6 = s.hasVersion6.Load(); planner.reader != nil {
		planner.reader.inlinesIntermediateValues = planner.hasVersion6
	}
	return planner, nil
}

func newRemovalPlanner(image *Image) (*RemovalPlanner, error) {
	record := &image.record
	if _, hasJob := record.jobs.FindRunningJob(); hasJob || !record.removals.IsRunning() {
		return nil, fmt.Errorf("%w: shard=%d", ErrRemovalNotReady, record.Shard)
	}
	p := &RemovalPlanner{
		image: image, target: record.removals.Target, phase: record.removals.Phase, set: removal.DescribeRunningSet(&record.Applied),
		changes: makeChangeScanner(image.view, record, record.removals.Target), restoredHashes: map[uint64]struct{}{},
		nextRequest: schema.AppendKeyspacePrefix(nil, schema.KindRequest, record.Shard, record.keyspace),
	}
	record.removals.SetPhase(command.RemovalDone) // The lock does not apply to this view.
	err := record.checkReadable(p.target)
	if err == nil {
		p.transactions, err = makeTransactionUndo(image, p.target)
	}
	if err == nil && p.phase == command.RemovalStoring {
		p.reader, err = newRemovalReader(image, p.target, p.set.LastVersion, false)
	}
	return p, err
}

// Close releases the view.
func (p *RemovalPlanner) Close() error { return p.image.Close() }

// PlanStep returns the next step, whose work has a size of about maxSize. The last one has command.RemovalDone.
// No call may follow that step or an error.
func (p *RemovalPlanner) PlanStep(maxSize int) (step *command.RemovalStep, size int, err error) {
	step, remainingSize := &command.RemovalStep{}, max(maxSize, 1)
	for _, extendStep := range []func(*command.RemovalStep, *int) error{p.addPart, p.addRestorations, p.transactions.extendStep, p.addRequestDeletions} {
		if err := extendStep(step, &remainingSize); err != nil {
			return nil, 0, p.image.damage.observeError(p.image.record.Shard, err)
		}
		if remainingSize <= 0 || p.phase == command.RemovalStoring {
			break
		}
	}
	step.Phase = p.phase
	return step, maxSize - remainingSize, nil
}

func (p *RemovalPlanner) addPart(step *command.RemovalStep, remainingSize *int) error {
	if p.phase != command.RemovalStoring {
		return nil
	}
	page, err := p.reader.ReadPage(*remainingSize)
	if err != nil {
		return err
	}
	for index := 0; index < len(page.Pieces) && !p.hasVersion6; index++ {
		for writeIndex := range page.Pieces[index].Writes {
			page.Pieces[index].Writes[writeIndex].IsValueUnknown = false
		}
	}
	step.Part = &command.RemovalPart{
		Generation: p.set.Generation, LastVersion: p.set.LastVersion, Index: p.set.PartCount,
		Pieces: page.EncodePieces(), ReplacedEpochs: page.replacedEpochs,
	}
	p.set.PartCount++
	*remainingSize -= page.Size
	if !page.HasMore {
		p.phase, p.reader = command.RemovalUndoing, nil
	}
	return nil
}

// addRestorations leaves a positive remainingSize only after the last change.
func (p *RemovalPlanner) addRestorations(step *command.RemovalStep, remainingSize *int) error {
	isVisited := map[string]bool{}
	for *remainingSize > 0 {
		next, found, err := p.changes.readNext()
		if !found {
			return err
		}
		*remainingSize -= removalRecordSize + len(next.key)
		if len(next.key) == 0 || isVisited[string(next.key)] {
			continue
		}
		isVisited[string(next.key)] = true
		replaced, err := p.findReplacedValue(next)
		if err != nil {
			return err
		}
		*remainingSize -= removalLookupSize
		switch existedAtTarget := replaced.Version != 0 && replaced.Epoch < p.target; {
		case existedAtTarget && next.hasUndo:
			step.Restorations = append(step.Restorations, command.KeyRestoration{Key: next.key, ReplacedEpoch: next.epoch})
			*remainingSize -= replaced.size / restoredSizeDivisor
			if len(p.restoredHashes) < maxRestoredHashCount {
				p.restoredHashes[xxhash.Sum64(next.key)] = struct{}{}
			}
		case !existedAtTarget && !next.hasUndo:
			step.Restorations = append(step.Restorations, command.KeyRestoration{Key: next.key})
		default: // An earlier change of the key has planned its restoration.
		}
	}
	return nil
}

// findReplacedValue returns the value that c has replaced, or without one, the value of its key at the target.
func (p *RemovalPlanner) findReplacedValue(c change) (valueLocation, error) {
	view, record := p.image.view, &p.image.record
	if !c.hasUndo {
		// The first change of a key that existed at the target has an undo record.
		if _, isRestored := p.restoredHashes[xxhash.Sum64(c.key)]; !isRestored && len(p.restoredHashes) < maxRestoredHashCount {
			return valueLocation{}, nil
		}
		return pastReader{view, record, p.target}.locateReplacedValue(c.key)
	}
	key := schema.AppendUndoKey(nil, record.Shard, record.keyspace, c.key, c.epoch)
	stored, err := view.GetRecord(key, nil)
	if err != nil || !stored.Exists() {
		return valueLocation{}, cmp.Or(err, schema.MakeRecordError(key))
	}
	return makeValueLocation(key, stored)
}

// addRequestDeletions deletes the request IDs that were first applied in the target epoch or later, except for the
// records of the promotion's marker.
func (p *RemovalPlanner) addRequestDeletions(step *command.RemovalStep, remainingSize *int) error {
	start := p.nextRequest
	p.phase = command.RemovalDone
	first := p.transactions.firstRequestEpoch
	return p.image.scanRequests(start, schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize]), first, func(key, value []byte, epoch base.Epoch) (bool, error) {
		if *remainingSize <= 0 {
			p.phase, p.nextRequest = command.RemovalUndoing, bytes.Clone(key)
			return false, nil
		}
		if epoch < first {
			*remainingSize -= skippedRequestSize
			return true, nil
		}
		*remainingSize -= removalRecordSize + len(key)
		record, err := decodeRequestRecord(value)
		if err != nil {
			return false, schema.MakeRecordError(key)
		}
		isRemoved := record.epoch >= p.target || p.transactions.removesRequest(key[schema.KeyspacePrefixSize+schema.PeriodSize:], &record)
		if isRemoved && !isTombstoneFrom(key, p.set.Generation) {
			step.DeletedRequests = append(step.DeletedRequests, bytes.Clone(key[schema.KeyspacePrefixSize:]))
		}
		return true, nil
	})
}

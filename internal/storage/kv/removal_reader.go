package kv

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
)

// RemovalItemSize is what a key or a request ID adds to RemovalPage.Size besides its bytes. It bounds the time of a page.
const RemovalItemSize = 256

// OpenOverlay returns a copy of s that keeps its changes in memory. A shard of s must not change while its copy is in use.
func (s *Store) OpenOverlay() (*Store, error) {
	overlay, err := Open(engine.NewOverlayEngine(s.engine, ListEngineKinds()), Options{})
	if err == nil {
		overlay.disableFilters()
		overlay.hasVersion3.Store(s.hasVersion3.Load())
		overlay.hasVersion4.Store(s.hasVersion4.Load())
		overlay.hasVersion5.Store(s.hasVersion5.Load())
		overlay.hasVersion6.Store(s.hasVersion6.Load())
	}
	return overlay, err
}

// disableFilters suits a store that applies few entries, because building a filter reads all request IDs of its period.
func (s *Store) disableFilters() {
	for shard := range base.ShardID(len(s.getHandles())) {
		if handle := s.findHandle(shard); handle != nil {
			for distance := range handle.filters {
				handle.filters[distance].release(&s.filterBudget)
			}
		}
	}
}

// RemovalStart is what an undo's plan needs. Reading it takes constant time.
type RemovalStart struct {
	// FirstVersion and FirstEpoch are those of the first removed command, or zero if there is none.
	FirstVersion base.Version
	FirstEpoch   base.Epoch
	// LastCommandTime is Image.GetLastCommandTime. The history has no time of a single write.
	LastCommandTime uint32
	// HasReapplication is unset if the shard has decided no exported transaction in the removed epochs.
	HasReapplication bool
}

// RemovalReader reads what an undo would remove from a shard, as units in the order of their versions. It has the keys of
// one epoch in memory, and needs no closing.
type RemovalReader struct {
	RemovalStart
	*unitReader
	// readsValues is unset if each put with needsValue has a RemovalPage.replacedEpochs element instead of its value.
	readsValues bool
	// inlinesIntermediateValues exempts those from needsValue. Each replica records its history under the cluster version at which
	// it applies an entry, so another one may lack them.
	inlinesIntermediateValues bool
	// items are the rest of the current epoch.
	items []removalItem
	// followingItems are those of the next epoch that has any.
	followingItems []removalItem
	// undoneItems follow the last epoch.
	undoneItems []removalItem
	// hasLastUnit is set once a piece without Part has lastVersion. That version identifies it, so no other unit may have it.
	hasLastUnit bool
}

// RemovalPage is a consecutive part of a removal.
type RemovalPage struct {
	// Pieces have only Version, Writes, Requests, Epoch, IsCommand, IsUnconditional, IsMerged, Part, and with WasResolution an ID.
	// Consecutive ones with the same Version and Part are one unit, also across pages.
	Pieces  []command.Reapplication
	Size    int
	HasMore bool
	// replacedEpochs is command.RemovalPart.ReplacedEpochs.
	replacedEpochs []base.Epoch
}

// EncodePieces returns the result of command.EncodeRemovalPiece for each piece.
func (p *RemovalPage) EncodePieces() [][]byte {
	encoded := make([][]byte, len(p.Pieces))
	for index := range p.Pieces {
		encoded[index] = command.EncodeRemovalPiece(p.Pieces[index])
	}
	return encoded
}

// OpenRemoval applies unapplied to s, which must be a result of OpenOverlay, and starts to read the undo to epoch.
// The last unit gets lastVersion, which no command may exceed.
func (s *Store) OpenRemoval(
	shard base.ShardID, unapplied []raft.Entry, epoch base.Epoch, lastVersion base.Version,
) (*RemovalReader, error) {
	image, err := s.openAppliedView(shard, unapplied)
	if err != nil {
		return nil, err
	}
	reader, err := newRemovalReader(image, epoch, lastVersion, true)
	if err != nil {
		return nil, err
	}
	reader.HasReapplication, reader.inlinesIntermediateValues = image.mayHaveDecisionFrom(epoch), s.hasVersion6.Load()
	return reader, nil
}

// ReadRemovalStart returns the RemovalStart of OpenRemoval, and reads no value and no request ID of the removed writes. keySize is
// what their keys add to the RemovalPage.Size, if none is written twice in an epoch. It counts no further than maxSize.
func (s *Store) ReadRemovalStart(shard base.ShardID, unapplied []raft.Entry, epoch base.Epoch, maxSize int) (start RemovalStart, keySize int, _ error) {
	image, err := s.openAppliedView(shard, unapplied)
	if err != nil {
		return start, 0, err
	}
	units, err := openUnitReader(image, epoch, 0)
	if err != nil {
		return start, 0, err
	}
	start = makeRemovalStart(image, units)
	start.HasReapplication = image.mayHaveDecisionFrom(epoch)
	for next, found := units.next, units.hasMore(); found && keySize < maxSize; next, found, err = units.changes.readNext() {
		if next.kind == changeWrite && len(next.key) > 0 {
			keySize += RemovalItemSize + len(next.key)
		}
	}
	return start, keySize, err
}

// makeRemovalStart omits HasReapplication.
func makeRemovalStart(image *Image, units *unitReader) RemovalStart {
	return RemovalStart{FirstVersion: units.next.version, FirstEpoch: units.next.epoch, LastCommandTime: image.GetLastCommandTime()}
}

// mayHaveDecisionFrom is reapply.State.HasDecisionFrom, and true if the progress is unreadable.
func (s *Image) mayHaveDecisionFrom(epoch base.Epoch) bool {
	state := s.record.copyReapplyState()
	return state.ConvertLegacyProgress(imageRecords{s}, computeEndedGeneration(s.record.Applied.Term)) != nil || state.HasDecisionFrom(epoch)
}

func (s *Store) openAppliedView(shard base.ShardID, unapplied []raft.Entry) (*Image, error) {
	batch := s.NewBatch()
	if err := errors.Join(batch.Apply(shard, unapplied, nil), batch.Commit()); err != nil {
		return nil, err
	}
	if err := s.CompleteRunningJob(shard); err != nil {
		return nil, err
	}
	return s.OpenView(shard)
}

func newRemovalReader(image *Image, epoch base.Epoch, lastVersion base.Version, readsValues bool) (*RemovalReader, error) {
	units, err := openUnitReader(image, epoch, lastVersion)
	if err != nil {
		return nil, err
	}
	r := &RemovalReader{RemovalStart: makeRemovalStart(image, units), readsValues: readsValues, unitReader: units}
	if r.undoneItems, err = listUndoneItems(image, epoch, lastVersion); err != nil {
		return nil, err
	}
	return r, r.advanceEpoch()
}

// ReadPage returns the next items, through the one that reaches maxSize. Even an empty removal has one unit.
func (r *RemovalReader) ReadPage(maxSize int) (page RemovalPage, err error) {
	for err == nil && (len(r.items) > 0 || len(r.followingItems) > 0) {
		switch {
		case len(r.items) == 0:
			err = r.advanceEpoch()
		case page.Size >= max(maxSize, 1):
			page.HasMore = true
			return page, nil
		default:
			err = r.addItem(&page, &r.items[0])
			r.items = r.items[1:]
		}
	}
	if err == nil && !r.hasLastUnit {
		page.Pieces = append(page.Pieces, command.Reapplication{Version: r.lastVersion})
	}
	return page, err
}

func (r *RemovalReader) addItem(page *RemovalPage, item *removalItem) error {
	last := len(page.Pieces) - 1
	if last < 0 || page.Pieces[last].Version != item.unit || page.Pieces[last].Part != item.makePiece().Part ||
		max(len(page.Pieces[last].Writes), len(page.Pieces[last].Requests)) == command.MaxOperationCount {
		// The shard keeps its decision on a removed reapplication, so that returns as a transaction of its own. A resolution keeps
		// its ID, which orders it among the other conflicts of its export.
		piece := item.makePiece()
		if piece.WasResolution = piece.WasResolution && !item.isMerged; !piece.WasResolution {
			piece.SetID(command.TransactionID{IsMerged: item.isMerged})
		}
		page.Pieces, last = append(page.Pieces, piece), last+1
	}
	piece := &page.Pieces[last]
	r.hasLastUnit = r.hasLastUnit || piece.Version == r.lastVersion && !piece.Part.IsSet()
	if item.isEmptyPart() {
		page.Size += RemovalItemSize
		return nil
	}
	if item.request != nil {
		piece.Requests, page.Size = append(piece.Requests, *item.request), page.Size+RemovalItemSize+item.request.GetSize()
		return nil
	}
	write, value, err := r.exportWrite(item, r.readsValues)
	isInline := value.isIntermediate && r.inlinesIntermediateValues
	if isInline && !r.readsValues && err == nil {
		write, value, err = r.exportWrite(item, true)
	}
	write.IsOverwritten = write.IsOverwritten || isInline
	if piece.Writes = append(piece.Writes, write); value.Version != 0 && !isInline {
		page.replacedEpochs = append(page.replacedEpochs, value.replacedEpoch)
	}
	page.Size += RemovalItemSize + len(write.Key) + max(value.size, len(write.Value))
	return err
}

// advanceEpoch makes followingItems current, and reads ahead to learn whether they are the last.
func (r *RemovalReader) advanceEpoch() (err error) {
	r.items, r.followingItems = r.followingItems, nil
	for err == nil && len(r.followingItems) == 0 && r.hasMore() {
		r.followingItems, err = r.readEpoch()
	}
	if len(r.followingItems) == 0 {
		r.followingItems, r.undoneItems = r.undoneItems, nil
	}
	// The version of a unit orders it among the prepares of multi-tag transactions, so ReadPage then adds an empty one.
	if len(r.items) > 0 && len(r.followingItems) == 0 && !r.image.record.transactionSummary.IsUsed {
		lastUnit := r.items[len(r.items)-1].unit
		for index := len(r.items) - 1; index >= 0 && r.items[index].unit == lastUnit; index-- {
			r.items[index].unit = r.lastVersion
		}
	}
	return err
}

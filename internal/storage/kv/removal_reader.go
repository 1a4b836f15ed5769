package kv

import (
	"cmp"
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// removalItemSize is what a key or a request ID adds to RemovalPage.Size besides its bytes. It bounds the time of a page.
const removalItemSize = 256

// OpenOverlay returns a copy of s that keeps its changes in memory. A shard of s must not change while its copy is in use.
func (s *Store) OpenOverlay() (*Store, error) {
	overlay, err := Open(engine.NewOverlayEngine(s.engine, ListEngineKinds()), Options{})
	if err == nil {
		overlay.hasVersion3.Store(s.hasVersion3.Load())
		overlay.hasVersion4.Store(s.hasVersion4.Load())
	}
	return overlay, err
}

// RemovalReader reads what an undo would remove from a shard, as units in the order of their versions. It has the keys of
// one epoch in memory, and needs no closing.
type RemovalReader struct {
	// FirstVersion and FirstEpoch are those of the first removed command, or zero if there is none.
	FirstVersion base.Version
	FirstEpoch   base.Epoch

	lastVersion base.Version
	// readsValues is unset if each put has a RemovalPage.replacedEpochs element instead of its value.
	readsValues bool
	image       *Image
	requests    requestWindow
	// items are the rest of the current epoch. next is the first change after that epoch, unless its epoch is zero.
	items   []removalItem
	next    change
	changes changeScanner
	// followingItems are those of the next epoch that has any.
	followingItems []removalItem
}

// RemovalPage is a consecutive part of a removal.
type RemovalPage struct {
	// Pieces have only Version, Writes, Requests and Epoch.
	// Consecutive ones with the same Version are one unit, also across pages.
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
	batch := s.NewBatch()
	if err := errors.Join(batch.Apply(shard, unapplied, nil), batch.Commit()); err != nil {
		return nil, err
	}
	if err := s.CompleteRunningJob(shard); err != nil {
		return nil, err
	}
	image, err := s.OpenView(shard)
	if err != nil {
		return nil, err
	}
	return newRemovalReader(image, epoch, lastVersion, true)
}

func newRemovalReader(image *Image, epoch base.Epoch, lastVersion base.Version, readsValues bool) (_ *RemovalReader, err error) {
	record := &image.record
	if err := record.checkReadable(epoch); err != nil {
		return nil, err
	}
	r := &RemovalReader{
		lastVersion: lastVersion, readsValues: readsValues, image: image,
		requests: requestWindow{image: image, maxCount: maxWindowRequestCount},
		changes:  makeChangeScanner(image.view, record, epoch),
	}
	r.changes.includesConditions = true
	if r.next, _, err = r.changes.readNext(); err != nil {
		return nil, err
	}
	r.FirstVersion, r.FirstEpoch = r.next.version, r.next.epoch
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
	if len(page.Pieces) == 0 {
		page.Pieces = []command.Reapplication{{Version: r.lastVersion}}
	}
	return page, err
}

func (r *RemovalReader) addItem(page *RemovalPage, item *removalItem) error {
	last := len(page.Pieces) - 1
	if last < 0 || page.Pieces[last].Version != item.unit ||
		max(len(page.Pieces[last].Writes), len(page.Pieces[last].Requests)) == command.MaxOperationCount {
		page.Pieces, last = append(page.Pieces, command.Reapplication{Version: item.unit}), last+1
		page.Pieces[last].Epoch = item.epoch
	}
	piece := &page.Pieces[last]
	if item.request != nil {
		piece.Requests, page.Size = append(piece.Requests, *item.request), page.Size+removalItemSize+item.request.GetSize()
		return nil
	}
	if item.isCondition {
		initial, err := pastReader{r.image.view, &r.image.record, item.epoch}.locateValue(item.key)
		piece.Writes = append(piece.Writes, command.ExportedWrite{
			Write: command.Write{Key: item.key}, Version: item.unit, IsCondition: true,
			IsAbsent: (item.isExpired || initial.Version == 0) && !item.isReplaced,
		})
		page.Size += removalItemSize + len(item.key)
		return err
	}
	value, err := r.findValue(item)
	expiry := r.image.record.clock.expiry.describeExpiry(value.Expiry)
	piece.Writes = append(piece.Writes, command.ExportedWrite{
		Write:   command.Write{Key: item.key, Value: value.Body, Delete: value.Version == 0, Expiry: expiry},
		Version: cmp.Or(value.Version, item.version), SumOrigin: value.SumOrigin,
	})
	if value.Version != 0 {
		page.replacedEpochs = append(page.replacedEpochs, value.replacedEpoch)
	}
	page.Size += removalItemSize + len(item.key) + value.size
	return err
}

// findValue returns the value that the epoch of item has left in its key.
func (r *RemovalReader) findValue(item *removalItem) (valueLocation, error) {
	reader := pastReader{r.image.view, &r.image.record, item.epoch + 1}
	if !r.readsValues {
		return reader.locateValue(item.key)
	}
	value, err := reader.getValue(item.key)
	return valueLocation{Value: value, size: len(value.Body)}, err
}

// advanceEpoch makes followingItems current, and reads ahead to learn whether they are the last.
func (r *RemovalReader) advanceEpoch() (err error) {
	r.items, r.followingItems = r.followingItems, nil
	for err == nil && len(r.followingItems) == 0 && r.next.epoch != 0 {
		r.followingItems, err = r.readEpoch()
	}
	if len(r.items) > 0 && len(r.followingItems) == 0 {
		lastUnit := r.items[len(r.items)-1].unit
		for index := len(r.items) - 1; index >= 0 && r.items[index].unit == lastUnit; index-- {
			r.items[index].unit = r.lastVersion
		}
	}
	return err
}

// readEpoch returns the items of the epoch of r.next.
func (r *RemovalReader) readEpoch() (items []removalItem, err error) {
	if r.next.version == 0 {
		return nil, schema.MakeRecordError([]byte{byte(schema.KindChanges)})
	}
	epoch, builder := r.next.epoch, unitBuilder{lastWriters: map[string]int{}, expiredKeys: map[string]bool{}}
	var rewindRequests []command.RequestRecord
	for r.next.epoch == epoch {
		if r.next.kind == changeRewind {
			request, err := decodeRewindRequest(r.next.key)
			if err != nil {
				return nil, err
			}
			rewindRequests = append(rewindRequests, request)
		} else {
			builder.addChange(r.next)
		}
		if r.next, _, err = r.changes.readNext(); err != nil {
			return nil, err
		}
	}
	requests, err := r.requests.takeRequests(epoch)
	items = builder.listItems(addExpiredRequests(requests, rewindRequests))
	lastVersion := r.lastVersion
	if r.next.epoch != 0 { // The next epoch may be that of the promotion's marker, whose version is of the new generation.
		lastVersion = min(lastVersion, r.next.version-1)
	}
	for index := range items {
		if items[index].epoch = epoch; builder.isInexact {
			items[index].unit, items[index].version = lastVersion, lastVersion
		}
	}
	return items, err
}

package epoch

import (
	"cmp"
	"slices"
	"sort"
	"strconv"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/timing"
)

const (
	// A Catalog is stored as a ring of chunkCount records with chunkLength snapshots each: 36 hours at one a second.
	chunkLength = 128
	chunkCount  = 1024
	// maxFetchCount bounds the snapshots of one kindRecords.
	maxFetchCount = 1024
	// maxClockSkew is the largest backward difference of the coordinators' clocks across which times still increase.
	maxClockSkew = time.Minute
)

// record is the part of a base.Snapshot that differs within a generation.
type record struct {
	epoch     base.Epoch
	unixMilli int64
	// stateID is the coordinator's when the round started. Binaries of cluster version 2 rely on it.
	stateID base.StateID
}

// Catalog lists the newest snapshots of one generation, in the order of their epochs. Every node has a copy, which may
// lack the latest ones. Each method returns the zero Snapshot if there is none.
type Catalog struct {
	cluster    base.ClusterID
	generation base.Generation
	records    []record
	// firstChunk is the number of the chunk that starts with records[0]. Numbers increase across generations.
	firstChunk int
	// previous is the last Catalog with snapshots that this one has replaced, or nil.
	previous *Catalog
	overflow overflowSlots
}

func (c *Catalog) replaceWith(next Catalog) {
	if next.previous = c.previous; len(c.records) > 0 {
		next.previous = &Catalog{cluster: c.cluster, generation: c.generation, records: c.records}
	}
	c.overflow.releaseSlots(len(c.overflow.used))
	next.overflow = c.overflow
	*c = next
}

func (c *Catalog) makeSnapshot(r record) base.Snapshot {
	return base.Snapshot{Cluster: c.cluster, Generation: c.generation, Epoch: r.epoch, UnixMilli: r.unixMilli}
}

// getLastOf returns the last of the first count snapshots.
func (c *Catalog) getLastOf(count int) base.Snapshot {
	if count == 0 {
		return base.Snapshot{}
	}
	return c.makeSnapshot(c.records[count-1])
}

func (c *Catalog) countThrough(epoch base.Epoch) int {
	return sort.Search(len(c.records), func(index int) bool { return c.records[index].epoch > epoch })
}

// GetNewest returns the snapshot with the highest epoch.
func (c *Catalog) GetNewest() base.Snapshot { return c.getLastOf(len(c.records)) }

// FindByEpoch returns the newest snapshot whose epoch is at most epoch.
func (c *Catalog) FindByEpoch(epoch base.Epoch) base.Snapshot {
	return c.getLastOf(c.countThrough(epoch))
}

// FindAfterEpoch returns the oldest snapshot whose epoch exceeds epoch.
func (c *Catalog) FindAfterEpoch(epoch base.Epoch) base.Snapshot {
	if count := c.countThrough(epoch); count < len(c.records) {
		return c.getLastOf(count + 1)
	}
	return base.Snapshot{}
}

// FindEpochTime returns the time of the oldest snapshot from epoch on, in this generation or the one before, or zero.
func (c *Catalog) FindEpochTime(epoch base.Epoch) (unixMilli int64) {
	if c.previous != nil && c.previous.GetNewest().Epoch >= epoch {
		c = c.previous
	}
	return c.FindAfterEpoch(epoch - 1).UnixMilli
}

// computeNextUnixMilli returns the time of a snapshot that is taken at now. It exceeds the newest one's, so a past
// time keeps selecting the same snapshot after a node with a slower clock has become the coordinator. Beyond
// maxClockSkew it follows now: otherwise one clock that was years ahead would determine all later times.
func (c *Catalog) computeNextUnixMilli(now time.Time) int64 {
	unixMilli, minUnixMilli := max(now.UnixMilli(), 0), c.GetNewest().UnixMilli+1
	if minUnixMilli-unixMilli > maxClockSkew.Milliseconds() {
		return unixMilli
	}
	return max(unixMilli, minUnixMilli)
}

// FindByTime returns the newest snapshot whose time is at most unixMilli. The search is linear, because a clock that
// steps back by more than maxClockSkew makes the times decrease.
func (c *Catalog) FindByTime(unixMilli int64) base.Snapshot {
	count := len(c.records)
	for count > 0 && c.records[count-1].unixMilli > unixMilli {
		count--
	}
	return c.getLastOf(count)
}

// FindOldestRetained returns the epoch of the oldest snapshot that must stay readable for retention, or zero for all.
// Time counts up to the older of now and the newest snapshot, so one clock that is ahead expires nothing on other nodes.
func (c *Catalog) FindOldestRetained(now time.Time, retention time.Duration) base.Epoch {
	oldest := c.FindByTime(min(now.UnixMilli(), c.GetNewest().UnixMilli) - retention.Milliseconds())
	if oldest.IsZero() && len(c.records) > (maxOverflowCount+chunkCount-1)*chunkLength {
		return c.records[0].epoch // A full catalog never reaches back further.
	}
	return oldest.Epoch
}

// ExceedsAge reports whether epoch is older than maxAge, counted as in FindOldestRetained, or precedes all snapshots.
func (c *Catalog) ExceedsAge(epoch base.Epoch, now time.Time, maxAge time.Duration) bool {
	return min(now.UnixMilli(), c.GetNewest().UnixMilli)-c.FindByEpoch(epoch).UnixMilli > maxAge.Milliseconds()
}

// appendRecords encodes the differences between consecutive records.
func appendRecords(buffer []byte, records []record) []byte {
	var previous record
	for _, r := range records {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, r.epoch-previous.epoch), r.unixMilli-previous.unixMilli)
		buffer = codec.AppendUvarint(buffer, r.stateID)
		previous = r
	}
	return buffer
}

func readRecords(reader *codec.Reader) (records []record) {
	for r := (record{}); reader.GetRemaining() > 0; records = append(records, r) {
		r = record{epoch: r.epoch + base.ReadEpoch(reader), unixMilli: r.unixMilli + int64(reader.ReadUvarint())}
		r.stateID = base.StateID(reader.ReadUvarint())
	}
	return records
}

func makeChunkKey(slot int) string { return "snapshots/" + strconv.Itoa(slot) }

// encodeChunk encodes the chunk with the number c.firstChunk+index.
func (c *Catalog) encodeChunk(index int) []byte {
	header := codec.AppendUvarint(codec.AppendUint64(codec.AppendUvarint(nil, c.firstChunk+index), c.cluster), c.generation)
	return appendRecords(header, c.records[index*chunkLength:min((index+1)*chunkLength, len(c.records))])
}

// getNextChunk returns the lowest number that no chunk has had.
func (c *Catalog) getNextChunk() int {
	return c.firstChunk + (len(c.records)+chunkLength-1)/chunkLength
}

// addRecords appends and saves those of added that are newer than all others.
func (c *Catalog) addRecords(storage Records, added []record) {
	previousCount := len(c.records)
	for _, r := range added {
		if r.epoch > c.GetNewest().Epoch {
			c.records = append(c.records, r)
		}
	}
	c.saveChunks(storage, previousCount)
}

// insertRecord adds and saves a record whose epoch the catalog lacks.
func (c *Catalog) insertRecord(storage Records, inserted record) {
	index := c.countThrough(inserted.epoch)
	c.records = slices.Insert(c.records, index, inserted)
	c.saveChunks(storage, index)
}

// saveChunks saves the chunks that have the records from firstIndex on.
func (c *Catalog) saveChunks(storage Records, firstIndex int) {
	c.saveOverflow(storage)
	for start := firstIndex; start < len(c.records); start += chunkLength {
		start -= start % chunkLength
		index := start / chunkLength
		storage.SaveRecord(makeChunkKey((c.firstChunk+index)%chunkCount), c.encodeChunk(index), nil)
	}
}

// readChunks returns the chunks of consecutive slots, from zero to the first that was never saved.
func readChunks(storage Records, makeKey func(slot int) string) (chunks []Catalog, err error) {
	for {
		reader := codec.MakeReader(storage.LoadRecord(makeKey(len(chunks))))
		if reader.GetRemaining() == 0 {
			return chunks, nil
		}
		chunks = append(chunks, Catalog{
			firstChunk: int(reader.ReadUvarint()), cluster: base.ClusterID(reader.ReadUint64()),
			generation: base.Generation(reader.ReadUvarint()), records: readRecords(&reader),
		})
		if err := reader.Finish(); err != nil {
			return nil, err
		}
	}
}

func (c *Catalog) loadChunks(storage Records) error {
	chunks, err := readChunks(storage, makeChunkKey)
	if err != nil {
		return err
	}
	slices.SortFunc(chunks, func(a, b Catalog) int { return cmp.Compare(a.firstChunk, b.firstChunk) })
	for _, chunk := range chunks {
		if chunk.cluster == c.cluster && chunk.generation == c.generation {
			c.records = append(c.records, chunk.records...)
		} else {
			c.replaceWith(chunk)
		}
	}
	return c.loadOverflow(storage)
}

// fetchRecords asks source for its snapshots if its newest one, sourceEpoch, is not in the catalog.
func (m *Machine) fetchRecords(source base.NodeID, sourceEpoch base.Epoch) {
	if newest := m.catalog.GetNewest().Epoch; newest < sourceEpoch && m.now >= m.fetchAt {
		m.sendFetch(source, newest)
	}
}

func (m *Machine) sendFetch(source base.NodeID, after base.Epoch) {
	m.fetchAt = m.now.Add(timing.SnapshotRetryInterval)
	m.sendMessage(source, message{kind: kindFetch, epoch: after})
}

func (m *Machine) sendRecords(to base.NodeID, after base.Epoch) {
	records := m.catalog.records[m.catalog.countThrough(after):]
	records = slices.DeleteFunc(slices.Clone(records[:min(len(records), maxFetchCount)]), func(r record) bool {
		return m.lineage.IsUncommitted(m.catalog.makeSnapshot(r))
	})
	previous := m.lineage.FindCommitted(m.catalog.FindByEpoch(after))
	m.sendMessage(to, message{kind: kindRecords, epoch: after, id: uint64(previous.Epoch), data: appendRecords(nil, records)})
}

func (m *Machine) handleRecords(from base.NodeID, received *message) {
	reader := codec.MakeReader(received.data)
	records := readRecords(&reader)
	if reader.Finish() == nil && received.epoch <= m.catalog.GetNewest().Epoch { // Otherwise they would leave a gap.
		previous := base.Epoch(received.id)
		if after := m.lineage.findRefetchEpoch(previous, records); after != 0 {
			m.sendFetch(from, after)
			return
		}
		if m.lineage.isFromLongerCatalog(previous, records) {
			m.lineage.markUncommitted(previous, records)
			m.lineage.restoreCommitted(records)
		}
		m.catalog.addRecords(m.records, records)
		m.fetchAt = 0
		// A forced recovery makes a leader without the votes that would pass the epoch on.
		m.RaiseEpoch(m.catalog.GetNewest().Epoch)
		m.sendDurableSupport()
	}
}

package epoch

import (
	"slices"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/timing"
	"github.com/puvela/twinkv/internal/core/topology"
)

const (
	// ancestryKey names the record that holds an Ancestry. It exists from version.V6 on.
	ancestryKey = "ancestry"
	// maxAncestryPageCount bounds the snapshots of one kindAncestry.
	maxAncestryPageCount = 16 << 10
)

// Ancestry has the snapshots of earlier generations that the promotions have kept. A cursor of the change feed outlasts every
// node of its generation, so a node that lacks their catalogs copies the Ancestry of another one.
type Ancestry struct {
	// generation is the one whose earlier snapshots are in catalogs, oldest first.
	generation base.Generation
	catalogs   []Catalog
}

// ancestryFetch is an unfinished copy of the Ancestry of source.
type ancestryFetch struct {
	Ancestry
	source base.NodeID
	// attemptCount selects the next source, which is asked at retryAt.
	attemptCount int
	retryAt      env.Instant
}

func (a *Ancestry) getLastEpoch() base.Epoch {
	if len(a.catalogs) == 0 {
		return 0
	}
	return a.catalogs[len(a.catalogs)-1].GetNewest().Epoch
}

// addCatalog appends the records of added, which must follow all others.
func (a *Ancestry) addCatalog(added Catalog) {
	switch count := len(a.catalogs); {
	case len(added.records) == 0:
	case count > 0 && a.catalogs[count-1].generation == added.generation:
		a.catalogs[count-1].records = append(a.catalogs[count-1].records, added.records...)
	default:
		a.catalogs = append(a.catalogs, added)
	}
}

func appendAncestor(buffer []byte, c *Catalog, records []record) []byte {
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendUint64(buffer, c.cluster), c.generation), appendRecords(nil, records))
}

func readAncestor(reader *codec.Reader) Catalog {
	c := Catalog{cluster: base.ClusterID(reader.ReadUint64()), generation: base.Generation(reader.ReadUvarint())}
	recordReader := codec.MakeReader(reader.ReadBytes())
	if c.records = readRecords(&recordReader); recordReader.Finish() != nil {
		reader.Fail()
	}
	return c
}

func (l *Lineage) loadAncestry() error {
	reader := codec.MakeReader(l.storage.LoadRecord(ancestryKey))
	if reader.GetRemaining() > 0 {
		l.ancestry.generation = base.Generation(reader.ReadUvarint())
	}
	for reader.GetRemaining() > 0 && reader.GetError() == nil {
		l.ancestry.addCatalog(readAncestor(&reader))
	}
	return reader.Finish()
}

func (l *Lineage) saveAncestry(next Ancestry) {
	value := codec.AppendUvarint(nil, next.generation)
	for index := range next.catalogs {
		value = appendAncestor(value, &next.catalogs[index], next.catalogs[index].records)
	}
	l.ancestry = next
	l.storage.SaveRecord(ancestryKey, value, nil)
}

// HasAncestry reports whether the node has the Ancestry of its generation. That omits the generations whose catalogs no node had
// at the upgrade to version.V6.
func (l *Lineage) HasAncestry() bool { return l.ancestry.generation == l.catalog.generation }

// ListEarlierCatalogs returns those of the Ancestry, or else the node's own last one, which may lack the latest snapshots.
func (l *Lineage) ListEarlierCatalogs() []Catalog {
	switch previous := l.catalog.previous; {
	case l.HasAncestry():
		return l.ancestry.catalogs
	case previous != nil:
		return []Catalog{*previous}
	default:
		return nil
	}
}

// FindCatalog returns the node's catalog of generation, or nil.
func (l *Lineage) FindCatalog(generation base.Generation) *Catalog {
	if generation == l.catalog.generation {
		return l.catalog
	}
	catalogs := l.ListEarlierCatalogs()
	if index := slices.IndexFunc(catalogs, func(c Catalog) bool { return c.generation == generation }); index >= 0 {
		return &catalogs[index]
	}
	return nil
}

// deriveAncestry fails unless the node's own catalog reaches the last snapshot that the promotion has kept.
func (l *Lineage) deriveAncestry(retained topology.RetainedEpochs) (next Ancestry, isComplete bool) {
	next.generation = l.catalog.generation
	previous := l.catalog.previous
	if previous == nil || previous.generation+1 != next.generation || previous.GetNewest().Epoch < retained[0] {
		return next, false
	}
	sources := []Catalog{*previous}
	if l.ancestry.generation == previous.generation {
		sources = slices.Concat(l.ancestry.catalogs, sources)
	}
	for _, c := range sources {
		c.records = c.records[:c.countThrough(retained.FindRetainedEpoch(c.generation, next.generation))]
		next.addCatalog(Catalog{cluster: c.cluster, generation: c.generation, records: slices.Clone(c.records)})
	}
	return next, true
}

// UpdateAncestry should be called at every tick from version.V6 on. retained is that of the node's generation.
func (m *Machine) UpdateAncestry(now env.Instant, retained topology.RetainedEpochs) {
	fetch := &m.ancestryFetch
	if retained[0] == 0 || m.lineage.HasAncestry() || now < fetch.retryAt {
		return
	}
	if next, isComplete := m.lineage.deriveAncestry(retained); isComplete {
		m.lineage.saveAncestry(next)
		return
	}
	if nodes := m.host.ListReachableNodes(); len(nodes) > 0 {
		*fetch = ancestryFetch{
			Ancestry: Ancestry{generation: m.catalog.generation}, source: nodes[fetch.attemptCount%len(nodes)], attemptCount: fetch.attemptCount + 1,
		}
		m.requestAncestryPage(now)
	}
}

func (m *Machine) requestAncestryPage(now env.Instant) {
	fetch := &m.ancestryFetch
	fetch.retryAt = now.Add(timing.SnapshotInterval)
	m.sendMessage(fetch.source, message{kind: kindFetchAncestry, epoch: fetch.getLastEpoch(), id: uint64(fetch.generation)})
}

func (m *Machine) sendAncestryPage(to base.NodeID, request *message) {
	ancestry := &m.lineage.ancestry
	if uint64(ancestry.generation) != request.id {
		return
	}
	page := message{kind: kindAncestry, epoch: request.epoch, id: request.id}
	if index := slices.IndexFunc(ancestry.catalogs, func(c Catalog) bool { return c.GetNewest().Epoch > request.epoch }); index >= 0 {
		c := &ancestry.catalogs[index]
		records := c.records[c.countThrough(request.epoch):]
		page.data = appendAncestor(nil, c, records[:min(len(records), maxAncestryPageCount)])
	}
	m.sendMessage(to, page)
}

func (m *Machine) handleAncestryPage(from base.NodeID, page *message) {
	fetch := &m.ancestryFetch
	if from != fetch.source || page.epoch != fetch.getLastEpoch() || page.id != uint64(fetch.generation) || fetch.generation != m.catalog.generation {
		return
	}
	if len(page.data) == 0 {
		m.lineage.saveAncestry(fetch.Ancestry)
		*fetch = ancestryFetch{}
		return
	}
	reader := codec.MakeReader(page.data)
	if added := readAncestor(&reader); reader.Finish() == nil {
		fetch.addCatalog(added)
		m.requestAncestryPage(m.now)
	}
}

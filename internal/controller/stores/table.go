package stores

import (
	"cmp"
	"slices"

	"github.com/puvela/twinkv/internal/controller/stores/storespb"
	"github.com/puvela/twinkv/internal/core/base"
)

// Status tells whether a store can be the source of a recovery.
type Status uint8

const (
	// StatusUnknown means that the node may have had a later store in the same generation.
	StatusUnknown Status = iota
	// StatusCurrent means that the store is the node's last known one of its generation.
	StatusCurrent
	// StatusSuperseded means that the store was retired or replaced within its generation.
	StatusSuperseded
)

// Table reads and modifies a stored table in place.
type Table struct{ stored *storespb.Table }

// NewTable returns a Table that shares memory with stored.
func NewTable(stored *storespb.Table) Table { return Table{stored} }

// RecordAdmission notes that store has served in generation.
func (t Table) RecordAdmission(store base.StoreID, generation base.Generation) {
	record := t.ensureRecord(store)
	record.AdmittedGeneration = cmp.Or(record.AdmittedGeneration, uint32(generation))
}

// RecordRetirement notes that store lost its membership in generation.
func (t Table) RecordRetirement(store base.StoreID, generation base.Generation) {
	record := t.ensureRecord(store)
	record.RetiredGeneration = cmp.Or(record.RetiredGeneration, uint32(generation))
}

// RecordPromotion notes the promotion that started generation. Its plan has added base.StoreSerialGap to the serial of
// each absent node's last store, which gave promotedStores. The nodes that took part keep their serials, and offer no store.
func (t Table) RecordPromotion(promotedStores []base.StoreID, generation base.Generation) {
	for _, store := range promotedStores {
		if store <= base.MakeStoreID(store.GetNode(), base.StoreSerialGap) {
			continue
		}
		record := t.ensureRecord(store - base.StoreID(base.StoreSerialGap))
		record.FencedGeneration = cmp.Or(record.FencedGeneration, uint32(generation-1))
	}
}

// ClassifyStore returns the status that store had when a promotion ended fencedGeneration without its node.
func (t Table) ClassifyStore(store base.StoreID, fencedGeneration base.Generation) Status {
	status, generation := StatusUnknown, uint32(fencedGeneration)
	first, _ := t.searchRecord(base.MakeStoreID(store.GetNode(), 0))
	for _, record := range t.stored.Records[first:] {
		switch other := base.StoreID(record.Store); {
		case other.GetNode() != store.GetNode():
			return status
		case other >= store && record.RetiredGeneration == generation,
			other > store && (record.AdmittedGeneration == generation || record.FencedGeneration == generation):
			return StatusSuperseded
		case record.FencedGeneration == generation:
			status = StatusCurrent
		case record.AdmittedGeneration == generation+1 && other <= store+base.StoreID(base.StoreSerialGap)+1:
			// The promotion and the node's return account for every serial in between.
			status = StatusCurrent
		}
	}
	return status
}

func (t Table) searchRecord(store base.StoreID) (index int, found bool) {
	return slices.BinarySearchFunc(t.stored.Records, uint32(store), func(record *storespb.Record, store uint32) int {
		return cmp.Compare(record.Store, store)
	})
}

func (t Table) ensureRecord(store base.StoreID) *storespb.Record {
	index, found := t.searchRecord(store)
	if !found {
		t.stored.Records = slices.Insert(t.stored.Records, index, &storespb.Record{Store: uint32(store)})
	}
	return t.stored.Records[index]
}

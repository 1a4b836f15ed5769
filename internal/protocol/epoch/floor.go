package epoch

import (
	"errors"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/codec"
)

// The floor is a snapshot that the secondary site holds completely, and below which no consistent promotion goes. The
// controller proposes it, and confirms it once a majority of the secondary nodes has stored it. Every promotion hears
// from one node of that majority. Outside sync, a response promises both sites only for the entries of a confirmed floor.

// floorKey names the record that holds the floor.
const floorKey = "floor"

// confirmedKey names the record that holds the generation and the epoch of the confirmed floor.
const confirmedKey = "confirmed-floor"

type floorState struct {
	// saved has been passed to Records. durable is an earlier or the same value.
	saved, durable base.Snapshot
	// confirmed has only a generation and an epoch.
	confirmed base.Snapshot
}

func (m *Machine) loadFloor() error {
	reader := codec.MakeReader(m.records.LoadRecord(floorKey))
	if reader.GetRemaining() > 0 {
		stored := base.ReadSnapshot(&reader)
		m.progress.floor = floorState{saved: stored, durable: stored}
	}
	confirmation := codec.MakeReader(m.records.LoadRecord(confirmedKey))
	if confirmation.GetRemaining() > 0 {
		m.progress.floor.confirmed = base.ReadSnapshot(&confirmation)
	}
	return errors.Join(reader.Finish(), confirmation.Finish())
}

// StoreConfirmedEpoch persists the epoch of a confirmed floor, for a restart after which no controller answers.
func (m *Machine) StoreConfirmedEpoch(epoch base.Epoch) {
	if epoch > m.GetConfirmedEpoch() {
		m.progress.floor.confirmed = base.Snapshot{Generation: m.catalog.generation, Epoch: epoch}
		m.records.SaveRecord(confirmedKey, base.AppendSnapshot(nil, m.progress.floor.confirmed), nil)
	}
}

// GetConfirmedEpoch returns the highest argument of StoreConfirmedEpoch in the current generation, or zero.
func (m *Machine) GetConfirmedEpoch() base.Epoch {
	if confirmed := m.progress.floor.confirmed; confirmed.Generation == m.catalog.generation {
		return confirmed.Epoch
	}
	return 0
}

// StoreFloor persists proposed if it is above the stored floor of the current generation, and then calls done.
func (m *Machine) StoreFloor(proposed base.Snapshot, done func()) {
	f, generation := &m.progress.floor, m.catalog.generation
	if proposed.Generation != generation || f.saved.Generation == generation && f.saved.Epoch >= proposed.Epoch {
		return
	}
	f.saved = proposed
	m.records.SaveRecord(floorKey, base.AppendSnapshot(nil, proposed), func() {
		f.durable = proposed
		done()
	})
}

// GetStoredFloor returns the highest durable floor of the current generation, or the zero value.
func (m *Machine) GetStoredFloor() base.Snapshot {
	if stored := m.progress.floor.durable; stored.Generation == m.catalog.generation {
		return stored
	}
	return base.Snapshot{}
}

package stores

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/controller/stores/storespb"
	"github.com/puvela/twinkv/internal/core/base"
)

func TestClassifyStore(t *testing.T) {
	const gap = base.StoreID(base.StoreSerialGap)
	store := base.MakeStoreID(2, 3)
	recordPlan := func(table Table, last base.StoreID) { table.RecordPromotion([]base.StoreID{last + gap}, 2) }
	for name, test := range map[string]struct {
		expected  Status
		fillTable func(Table)
	}{
		"no record of the node":       {StatusUnknown, func(Table) {}},
		"plan names the store":        {StatusCurrent, func(table Table) { recordPlan(table, store) }},
		"plan names an earlier store": {StatusCurrent, func(table Table) { recordPlan(table, store-1) }},
		"plan names a later store":    {StatusSuperseded, func(table Table) { recordPlan(table, store+1) }},
		"plan misses an admission":    {StatusSuperseded, func(table Table) { table.RecordAdmission(store+1, 1); recordPlan(table, store) }},
		"plan misses the retirement":  {StatusSuperseded, func(table Table) { table.RecordRetirement(store, 1); recordPlan(table, store) }},
		"retirement after promotion":  {StatusCurrent, func(table Table) { recordPlan(table, store); table.RecordRetirement(store+gap+1, 2) }},
		"no plan, no unused serial":   {StatusCurrent, func(table Table) { table.RecordAdmission(store+gap+1, 2) }},
		"no plan, one unused serial":  {StatusUnknown, func(table Table) { table.RecordAdmission(store+gap+2, 2) }},
	} {
		table := NewTable(&storespb.Table{})
		recordPlan(table, base.MakeStoreID(3, 1))
		recordPlan(table, base.MakeStoreID(1, 9))
		table.RecordPromotion([]base.StoreID{base.MakeStoreID(3, 1)}, 2) // The serial of a node that took part has no gap.
		test.fillTable(table)
		require.Equal(t, test.expected, table.ClassifyStore(store, 1), name)
	}
}

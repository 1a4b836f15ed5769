package workload

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/transfers"
)

// keySpace is the state that the generators of one run share.
type keySpace struct {
	spec       *Spec
	dataset    history.Dataset
	shardCount int
	shardKeys  []history.KeyID // Indexed by shard; nil unless an operation has KeysShards.
	// accountVersions holds the version that each account was last seen with; nil without KindCompareAndSwap.
	accountVersions []atomic.Uint64
	// updates is nil unless a KindCompareAndSwap has KeysRecords.
	updates *updateQueue
	// recentRecordCounts has recordCount at the end of each recent second.
	recentRecordCounts []uint64

	paymentCount, deletedPaymentCount, recordCount, removedRecordCount, shardOperationCount atomic.Uint64
}

func newKeySpace(spec *Spec, shardCount int) *keySpace {
	space := &keySpace{
		spec: spec, shardCount: shardCount,
		dataset: history.Dataset{
			RunID: rand.Uint64() >> 18, Compressible: spec.Compressible,
			ValueSize: spec.ValueSize, MaxValueSize: spec.MaxValueSize,
			RecordTTL: time.Duration(spec.TTLMilliseconds) * time.Millisecond,
		},
	}
	for _, operation := range spec.Operations {
		switch {
		case operation.Kind != KindCompareAndSwap:
		case operation.Keys == KeysAccounts:
			space.accountVersions = make([]atomic.Uint64, spec.AccountCount)
		case operation.Keys == KeysRecords:
			space.updates = &updateQueue{delay: time.Duration(spec.UpdateDelayMilliseconds) * time.Millisecond}
		}
	}
	if slices.ContainsFunc(spec.Operations, func(o Operation) bool { return o.Keys == KeysShards }) {
		space.shardKeys = findShardKeys(&space.dataset, shardCount)
	}
	return space
}

func findShardKeys(dataset *history.Dataset, shardCount int) []history.KeyID {
	keys := make([]history.KeyID, shardCount)
	var name []byte
	for serial, foundCount := uint64(0), 0; foundCount < shardCount; serial++ {
		key := history.MakeKeyID(history.ClassShard, 0, serial)
		name = dataset.AppendKey(name[:0], key)
		if shard := topology.ComputeShard(name, shardCount); keys[shard] == 0 {
			keys[shard] = key
			foundCount++
		}
	}
	return keys
}

// rememberVersion gives later compare-and-swap operations the version that record saw.
func (s *keySpace) rememberVersion(record *history.Record) {
	isCreation := record.IsAcknowledgedWrite() && record.Conditional && record.Expected == 0
	if s.updates != nil && record.Key.GetClass() == history.ClassRecord && isCreation {
		s.updates.pushUpdate(pendingUpdate{record.Key, record.Version, record.Return})
	}
	if s.accountVersions != nil && record.Key.GetClass() == history.ClassAccount && record.Outcome <= history.OutcomeConditionFailed {
		version := record.Version
		if record.Kind == history.KindDelete {
			version = 0
		}
		s.accountVersions[record.Key.GetAccount()].Store(uint64(version))
	}
}

// takeExcessRecord returns the oldest of KeysRecords if more than Spec.RetainedRecordCount exist.
func (s *keySpace) takeExcessRecord() (key history.KeyID, found bool) {
	for {
		removedCount := s.removedRecordCount.Load()
		if s.recordCount.Load()-removedCount <= s.spec.RetainedRecordCount {
			return 0, false
		}
		if s.removedRecordCount.CompareAndSwap(removedCount, removedCount+1) {
			return history.MakeKeyID(history.ClassRecord, 0, removedCount+1), true
		}
	}
}

// forgetExpiredRecords must be called every second. Gets then read the records of the last two ttls, and so also find those
// whose expiry is late.
func (s *keySpace) forgetExpiredRecords() {
	if s.dataset.RecordTTL == 0 {
		return
	}
	s.recentRecordCounts = append(s.recentRecordCounts, s.recordCount.Load())
	if time.Duration(len(s.recentRecordCounts)-1)*time.Second >= 2*s.dataset.RecordTTL {
		s.removedRecordCount.Store(s.recentRecordCounts[0])
		s.recentRecordCounts = s.recentRecordCounts[1:]
	}
}

// generator chooses operations and builds their requests. One goroutine owns it.
type generator struct {
	*keySpace
	random      *rand.Rand
	zipf        *rand.Zipf // nil for uniform accounts.
	totalWeight int
	// hasRecordDeletes is set if an operation deletes KeysRecords.
	hasRecordDeletes bool

	// The request under construction. The client copies it, so the buffers are reused.
	transaction client.Transaction
	buffer      []byte
	payments    transfers.Builder
}

func newGenerator(space *keySpace, random *rand.Rand) *generator {
	g := &generator{keySpace: space, random: random}
	g.zipf = rand.NewZipf(random, space.spec.ZipfExponent, 1, uint64(space.spec.AccountCount-1))
	g.transaction.RequireBothSites = space.spec.RequireBothSites
	for _, operation := range space.spec.Operations {
		g.totalWeight += int(operation.Weight)
		g.hasRecordDeletes = g.hasRecordDeletes || operation.Kind == KindDelete && operation.Keys == KeysRecords
	}
	return g
}

// chooseOperation returns an index into the operations of the Spec.
func (g *generator) chooseOperation() (index int) {
	for draw := g.random.IntN(g.totalWeight); draw >= int(g.spec.Operations[index].Weight); index++ {
		draw -= int(g.spec.Operations[index].Weight)
	}
	return index
}

func (g *generator) chooseKey(operation *Operation) history.KeyID {
	switch {
	case operation.Keys == KeysAccounts && g.zipf != nil:
		return history.MakeKeyID(history.ClassAccount, g.zipf.Uint64(), 0)
	case operation.Keys == KeysAccounts:
		return history.MakeKeyID(history.ClassAccount, g.random.Uint64N(uint64(g.spec.AccountCount)), 0)
	case operation.Keys == KeysBalance:
		return history.MakeKeyID(history.ClassBalance, 0, 0)
	case operation.Keys == KeysHot:
		return history.MakeKeyID(history.ClassHot, 0, 0)
	case operation.Keys == KeysShards:
		return g.shardKeys[(g.shardOperationCount.Add(1)-1)%uint64(g.shardCount)]
	case operation.Keys == KeysRecords && operation.Kind == KindGet:
		removedCount := g.removedRecordCount.Load()
		return history.MakeKeyID(history.ClassRecord, 0, removedCount+1+g.random.Uint64N(max(1, g.recordCount.Load()-removedCount)))
	case operation.Keys == KeysRecords:
		return history.MakeKeyID(history.ClassRecord, 0, g.recordCount.Add(1))
	case operation.Kind == KindGet:
		return g.makePaymentKey(1 + g.random.Uint64N(max(1, g.paymentCount.Load())))
	case operation.Kind == KindDelete:
		return g.makePaymentKey(g.deletedPaymentCount.Add(1))
	default:
		return g.makePaymentKey(g.paymentCount.Add(1))
	}
}

// makePaymentKey returns the key of the payment with an ordinal, which starts at 1.
func (g *generator) makePaymentKey(ordinal uint64) history.KeyID {
	if limit := uint64(g.spec.MaxPaymentID); limit != 0 {
		ordinal = (ordinal-1)%limit + 1
	}
	return history.MakeKeyID(history.ClassPayment, 0, ordinal)
}

// chooseRecordWrite returns an update or a delete of KeysRecords, preferring operation.Kind. It creates a record only if
// neither is due, so that late updates do not raise the record count above Spec.RetainedRecordCount.
func (g *generator) chooseRecordWrite(operation *Operation, write history.WriteID, now time.Duration) history.Record {
	var update pendingUpdate
	var isUpdateDue bool
	if operation.Kind == KindCompareAndSwap {
		update, isUpdateDue = g.updates.popDueUpdate(now)
	}
	if !isUpdateDue && g.hasRecordDeletes {
		if key, found := g.takeExcessRecord(); found {
			return history.Record{Key: key, Kind: history.KindDelete, Write: write}
		}
	}
	if operation.Kind == KindDelete {
		update, isUpdateDue = g.updates.popDueUpdate(now)
	}
	if !isUpdateDue {
		update.key = g.chooseKey(operation)
	}
	return history.Record{Key: update.key, Kind: history.KindPut, Write: write, Conditional: true, Expected: update.version}
}

// appendRecords appends one record per key of a new operation. Only the last can have a condition.
func (g *generator) appendRecords(
	records []history.Record, operation *Operation, write history.WriteID, now time.Duration,
) []history.Record {
	if (operation.Kind == KindCompareAndSwap || operation.Kind == KindDelete) && operation.Keys == KeysRecords {
		return append(records, g.chooseRecordWrite(operation, write, now))
	}
	record := history.Record{Key: g.chooseKey(operation), Kind: history.KindPut, Write: write}
	switch operation.Kind {
	case KindGet:
		record.Kind, record.Write = history.KindGet, 0
	case KindDelete:
		record.Kind = history.KindDelete
	case KindAdd:
		record.Kind = history.KindAdd
	case KindPutIfAbsent:
		record.Conditional = true
	case KindCompareAndSwap:
		record.Conditional, record.Expected = true, base.Version(g.accountVersions[record.Key.GetAccount()].Load())
	case KindTransaction:
		account := record.Key.GetAccount()
		for _, class := range [...]history.KeyClass{history.ClassDebit, history.ClassCredit} {
			record.Key = history.MakeKeyID(class, account, 0)
			records = append(records, record)
		}
		record.Key, record.Conditional = history.MakeKeyID(history.ClassOutbox, account, uint64(write)), true
	}
	return append(records, record)
}

// buildTransaction returns the request for the records of a write. It is valid until the next call.
func (g *generator) buildTransaction(records []history.Record) *client.Transaction {
	transaction := &g.transaction
	g.buffer, transaction.Writes, transaction.Conditions = g.buffer[:0], transaction.Writes[:0], transaction.Conditions[:0]
	for index := range records {
		record, keyStart := &records[index], len(g.buffer)
		g.buffer = g.dataset.AppendKey(g.buffer, record.Key)
		valueStart := len(g.buffer)
		write := client.Write{Key: g.buffer[keyStart:], Delete: record.Kind == history.KindDelete}
		if record.Kind == history.KindAdd {
			write.Add = &client.Addition{Amount: record.Write.ComputeAmount(), Min: new(int64(history.CounterMinimum))}
		} else if !write.Delete {
			g.buffer = g.dataset.AppendValue(g.buffer, record.Key, record.Write)
			write.Value, write.TTL = g.buffer[valueStart:], g.dataset.GetTTL(record.Key)
		}
		transaction.Writes = append(transaction.Writes, write)
		if record.Conditional {
			transaction.Conditions = append(transaction.Conditions, client.Condition{Key: write.Key, Version: uint64(record.Expected)})
		}
	}
	return transaction
}

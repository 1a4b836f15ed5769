package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/enginetest"
	"github.com/puvela/twinkv/internal/storage/schema"
)

// listRequestsByFullScan is IterateRequestsAndRewinds from epoch first on, and skips no block.
func listRequestsByFullScan(t *testing.T, image *Image, first base.Epoch) (requests []string) {
	oldest, _ := image.GetRequestPeriods()
	start := schema.AppendPeriodPrefix(nil, 0, image.record.keyspace, oldest)
	require.NoError(t, engine.ScanValues(image.view, start, schema.MakePrefixEnd(start[:schema.KeyspacePrefixSize]), func(key, value []byte) (bool, error) {
		record, err := decodeSlot(key[len(start):], value)
		if record.Epoch >= first {
			requests = append(requests, fmt.Sprint(record))
		}
		return true, err
	}))
	return requests
}

func requireRequestsOfFullScan(t *testing.T, store *Store, first base.Epoch, seed uint64) {
	image, err := store.OpenView(0)
	require.NoError(t, err)
	defer image.Close()
	var actual []string
	for request, err := range image.IterateRequestsAndRewinds(first, base.MaxEpoch) {
		require.NoError(t, err)
		actual = append(actual, fmt.Sprint(request.RequestRecord))
	}
	slices.Sort(actual)
	require.Equal(t, slices.Sorted(slices.Values(listRequestsByFullScan(t, image, first))), actual, "seed=%d, first=%d", seed, first)
}

// listKindsWithoutRequestLifetimes returns the kinds of the release of version.V5.
func listKindsWithoutRequestLifetimes() []engine.Kind {
	kinds := ListEngineKinds()
	kinds[slices.IndexFunc(kinds, func(kind engine.Kind) bool { return kind.Prefix == byte(schema.KindRequest) })].GetLifetime = nil
	return kinds
}

// appendRandomRequests appends new, repeated and failing requests of one epoch. A repetition may be that of a removed request.
func (l *promotedLog) appendRandomRequests(random *rand.Rand, count int) {
	epoch := l.getLastEntry().Epoch + 1
	for range count {
		number := random.IntN(6000)
		next := command.Command{RequestID: fmt.Append(nil, number), Writes: []command.Write{{Key: fmt.Append(nil, "key", number%500), Delete: number%7 == 0}}}
		if number%5 == 0 {
			next.Conditions = []command.Condition{{Key: next.Writes[0].Key}}
		}
		l.appendCommand(command.AppendCommand(nil, &next))
		l.entries[len(l.entries)-1].Epoch = epoch
	}
}

// The reference never skips a request ID. The other replica starts with tables of version.V5 in half of the seeds.
func TestRemovalMatchesFullScanOfRequests(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		device := enginetest.NewOpenDisk([][]engine.Kind{ListEngineKinds(), listKindsWithoutRequestLifetimes()}[seed%2])
		store := buildStore(t, device.GetEngine(), Options{}, 0, nil)
		reference := buildStore(t, enginetest.NewOpenDisk(listKindsWithoutRequestLifetimes()).GetEngine(), Options{}, 0, nil)
		store.RaiseVersion(version.Latest)
		reference.RaiseVersion(version.Latest)
		log := &promotedLog{t: t, entries: []raft.Entry{makeEpochPut(1, 1, "first")}}
		for generation := base.Generation(2); generation <= 4; generation++ {
			firstEpoch, epochCount := log.getLastEntry().Epoch+1, 2+random.IntN(20)
			for range epochCount {
				log.appendRandomRequests(random, 1+random.IntN(1<<random.IntN(10)))
				log.applyTo(store, reference)
				switch random.IntN(12) {
				case 0:
					removeGarbage(t, store.engine)
				case 1:
					reinstallShard(t, store)
				case 2:
					require.NoError(t, store.Flush())
					device.Options.Kinds = ListEngineKinds()
					database, err := device.OpenEngine()
					require.NoError(t, err)
					store, err = Open(database, Options{})
					require.NoError(t, err)
					store.RaiseVersion(version.Latest)
				case 3, 4, 5, 6, 7, 8:
					require.NoError(t, store.Flush())
					require.NoError(t, engine.RunDueWork(store.engine))
				}
				requireRequestsOfFullScan(t, store, base.Epoch(random.IntN(int(log.getLastEntry().Epoch)+1)), seed)
			}
			target := firstEpoch + base.Epoch(random.IntN(epochCount))
			expectedUnits := previewUnits(t, reference, target)
			log.appendForcedConfig(command.Undo{Target: target, IsHeld: true})
			log.applyTo(reference)
			expected, err := reference.OpenOverlay()
			require.NoError(t, err)
			require.NoError(t, expected.CompleteRunningRemoval(0))
			require.True(t, log.planSteps(store, 100_000, 1<<(10+random.IntN(12))))
			log.applyTo(store)
			require.Equal(t, listReplicatedRecords(t, expected), listReplicatedRecords(t, store), "seed=%d", seed)
			require.Equal(t, expectedUnits, readStoredUnits(t, store, generation), "seed=%d", seed)
			log.applyTo(reference)
		}
	}
}

func TestRequestEpochMatchesDecodedRecord(t *testing.T) {
	for _, result := range []command.Result{{Status: command.StatusApplied}, {Status: command.StatusConditionFailed, FailedCondition: command.MaxOperationCount - 1}} {
		for _, epoch := range []base.Epoch{0, 1, requestEpochOffset, 1 << 50} {
			for _, annotation := range []string{"", reappliedAnnotation} {
				record := requestRecord{result: result, epoch: epoch, annotation: annotation}
				actual, isValid := decodeRequestEpoch(record.appendTo(nil))
				require.True(t, isValid)
				require.Equal(t, epoch, actual, "%+v", record)
			}
		}
	}
	_, isValid := decodeRequestEpoch([]byte("short"))
	require.False(t, isValid)
}

func TestRemovalReadsNoBlocksOfRetainedRequestIDs(t *testing.T) {
	countWork := func(retainedCount int) (stepCount, readCount int) {
		entries, device := makePuts(retainedCount+2), enginetest.NewOpenDisk(ListEngineKinds())
		for index := range entries {
			entries[index].Epoch = 1
		}
		entries[retainedCount].Epoch, entries[retainedCount+1].Epoch = 2, 2
		log, store := startRemoval(t, entries, 2), buildStore(t, device.GetEngine(), Options{}, 0, nil)
		store.RaiseVersion(version.Latest)
		(&promotedLog{t: t, entries: entries[:retainedCount+1]}).applyTo(store)
		removeGarbage(t, store.engine)
		device.Tables.SetFault(func(operation disk.Operation) error {
			if operation == disk.OperationRead {
				readCount++
			}
			return nil
		})
		_, err := openRemoval(t, store, entries[retainedCount+1:], 2).ReadPage(1 << 20)
		require.NoError(t, err)
		entryCount := len(log.entries)
		require.True(t, log.planSteps(store, 1000, 4096))
		log.applyTo(store)
		require.Len(t, readStoredUnits(t, store, 2), 2)
		return len(log.entries) - entryCount, readCount
	}
	idleStepCount, idleReadCount := countWork(200)
	busyStepCount, busyReadCount := countWork(20_000)
	require.LessOrEqual(t, busyStepCount, 2*idleStepCount, "steps that remove two puts")
	require.LessOrEqual(t, busyReadCount, 2*idleReadCount, "reads that survey and remove two puts")
}

package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/recordloss"
	"github.com/puvela/twinkv/internal/storage/schema"
	"github.com/puvela/twinkv/internal/storage/staging"
)

const (
	salvagedJobID     = command.JobID(7)
	salvagedPartCount = 3
	// The log of makeSalvagedJobLog has this many entries through the commit, and through the validation.
	salvagedCommitCount    = 2*salvagedPartCount + 4
	salvagedValidatedCount = salvagedCommitCount + salvagedPartCount
)

// makeSalvagedJobLog writes "other" and a key for each part with the value "old". A job then gives the latter the value "new".
func makeSalvagedJobLog(t *testing.T) []raft.Entry {
	log := &promotedLog{t: t, entries: []raft.Entry{makePut(1, 0, "", "other", []byte("old"))}}
	for index := range salvagedPartCount {
		log.appendCommand(makePut(0, 0, fmt.Sprint("id", index), fmt.Sprint("key", index), []byte("old")).Data)
	}
	appendJobCommand := func(c *command.JobCommand) { log.appendCommand(command.AppendJobCommand(nil, c)) }
	appendJobCommand(&command.JobCommand{Operation: command.JobBegin, ID: salvagedJobID, Kind: command.JobRewind, Prefix: []byte("key")})
	log.appendCommand(log.entries[0].Data) // The job then needs its validation.
	writer := command.JobWriter{ID: salvagedJobID}
	for index := range salvagedPartCount {
		write := command.RewindWrite{
			Write:           command.Write{Key: fmt.Append(nil, "key", index), Value: []byte("new")},
			ReplacedVersion: base.ComputeVersion(1, base.LogIndex(index+2)),
		}
		appendJobCommand(writer.MakeStage(command.AppendRewindPart(nil, &command.RewindPart{ComparedEpoch: 1, Writes: []command.RewindWrite{write}}), false))
	}
	appendJobCommand(writer.MakeCommit())
	for range 2 * salvagedPartCount {
		appendJobCommand(&command.JobCommand{Operation: command.JobStep, ID: salvagedJobID})
	}
	return log.entries
}

func makePartDamage(index int) engine.KeyRange {
	return recordloss.MakeSingleKeyRange(new(shardRecord).makePartKey(salvagedJobID, index))
}

func makeKeyDamage(key string) engine.KeyRange {
	return recordloss.MakeSingleKeyRange(new(shardRecord).appendDataKey(nil, []byte(key)))
}

// completeSalvagedJob returns the job after its remaining steps, and the value of each key.
func completeSalvagedJob(t *testing.T, store *Store) (staging.Job, map[string]string) {
	require.NoError(t, store.CompleteRunningJob(0))
	page, err := store.Query(0, &command.Query{Kind: command.QueryScan})
	require.NoError(t, err)
	values := map[string]string{}
	for _, item := range page.Items {
		values[string(item.Key)] = string(item.Value)
	}
	job, found := store.getCommitted(0).jobs.FindJob(salvagedJobID)
	require.True(t, found)
	partPrefix := new(shardRecord).makeJobPrefix(schema.NamespaceJobPart, salvagedJobID)
	require.False(t, slices.ContainsFunc(listKeys(t, store.engine), func(key string) bool { return bytes.HasPrefix([]byte(key), partPrefix) }))
	return job, values
}

func TestInstallationContinuesAfterSalvageOfOtherKey(t *testing.T) {
	log := makeSalvagedJobLog(t)[:salvagedValidatedCount+1]
	store, loss := salvageRange(t, version.Latest, log, makeKeyDamage("other"), len(log))
	require.Equal(t, []string{`key "other"`}, loss.DescribeRanges())
	job, values := completeSalvagedJob(t, store)
	require.Equal(t, staging.PhaseInstalled, job.Phase)
	require.Equal(t, map[string]string{"key0": "new", "key1": "new", "key2": "new"}, values)
}

func TestSalvageListsRemainingKeysOfInstallation(t *testing.T) {
	const prefix = "the write of an unfinished transaction, restore, revert or apply to "
	for _, test := range []struct {
		damaged  engine.KeyRange
		expected []string
	}{
		{makePartDamage(2), []string{prefix + `every key from "key" and below "kez"`}},
		{recordloss.MakePrefixRange(schema.AppendKeyspacePrefix(nil, schema.KindRequest, 0, 0)), []string{prefix + `key "key1"`, prefix + `key "key2"`}},
	} {
		log := makeSalvagedJobLog(t)[:salvagedValidatedCount+2]
		store, loss := salvageRange(t, version.Latest, log, test.damaged, salvagedValidatedCount+1)
		require.Equal(t, test.expected, loss.Subtract(recordloss.AllRequests).DescribeRanges())
		job, _ := completeSalvagedJob(t, store)
		require.Equal(t, command.StatusProgressLost, job.Result.Status)

		retry, results := makePut(base.LogIndex(len(log)+2), 0, "id0", "key0", []byte("old")), make([]command.Result, 1)
		require.NoError(t, store.NewBatch().Apply(0, []raft.Entry{retry}, results))
		require.Equal(t, command.StatusPartlyReverted, results[0].Status, "the job has replaced that write")
	}
}

// A job is installed, or absent although no replica can have ended it, except for the keys that the loss lists.
func TestSalvageBesideJobListsEveryDifference(t *testing.T) {
	damages := []engine.KeyRange{
		makePartDamage(0), makePartDamage(2), makeKeyDamage("other"), makeKeyDamage("key0"), makeKeyDamage("key2"),
		recordloss.MakePrefixRange(schema.AppendKeyspacePrefix(nil, schema.KindRequest, 0, 0)), recordloss.MakePrefixRange(schema.AppendKeyspacePrefix(nil, schema.KindInternal, 0, 0)),
	}
	for seed := range uint64(400) {
		random, wholeLog := rand.New(rand.NewPCG(seed, 3)), makeSalvagedJobLog(t)
		const minCount = salvagedPartCount + 2
		drawCount := func(maxCount int) int { return max(minCount, maxCount-random.IntN(2*salvagedPartCount)*random.IntN(3)) }
		log := wholeLog[:drawCount(len(wholeLog))]
		targetCount := drawCount(len(log))
		store, loss := salvageRange(t, version.Latest, log, damages[random.IntN(len(damages))], targetCount, drawCount(targetCount))
		job, values := completeSalvagedJob(t, store)
		isAbsent := job.Phase == staging.PhaseRejected && len(log) < len(wholeLog) && targetCount <= salvagedValidatedCount && values["key0"] != "new"
		for index := range salvagedPartCount {
			key, expected := fmt.Sprint("key", index), []string{"new"}
			if isAbsent {
				expected = []string{"old"}
			} else if loss.ContainsRecord(recordloss.MakeKey(recordloss.KindUnwritten, []byte(key))) {
				expected = append(expected, "old")
			}
			if loss.ContainsKey([]byte(key)) {
				expected = append(expected, "")
			}
			require.Contains(t, expected, values[key], "seed=%d, key=%s, loss=%q", seed, key, loss.DescribeRanges())
		}
	}
}

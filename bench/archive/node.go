package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/protocol/raft"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/engine"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/statedir"
	"github.com/puvela/twinkv/internal/storage/wal"
)

const (
	// In async a node logs entryRate entries per second for shardCount shards. Of each roleCount shards it leads the first,
	// follows the second, and is the log-only voter of the third.
	entryRate  = 6000
	shardCount = 2000
	roleCount  = 3
	// checkpointSeconds is the time in which the log grows by 256 MiB.
	checkpointSeconds = 60
	// sliceCount is the number of parts in which a replica pulls its backlog.
	sliceCount = 12
)

// node drives a log and a store as a storage node does.
type node struct {
	log        *wal.Log
	database   engine.Engine
	store      *kv.Store
	batch      *kv.Batch
	conditions engine.Conditions
	random     *rand.ChaCha8
	// payload is the current log batch, and located has the offsets of its entries.
	payload  []byte
	located  []engine.LoggedEntry
	replicas [shardCount]replica
	// backlogSize is the data of the shards that the node leads.
	backlogSize int
}

type replica struct {
	unarchived []raft.Entry
	lastIndex  base.LogIndex
	// checksum covers the data of all entries.
	checksum uint32
}

func openNode(directory string) (*node, error) {
	n := &node{conditions: engine.Conditions{Now: time.Now(), LogRetention: 70 * time.Minute, ExpectsLists: *layout != "none" && *layout != "version4"}, random: rand.NewChaCha8([32]byte{})}
	logDirectory, err := disk.OpenDirectory(filepath.Join(directory, "wal"))
	if err == nil {
		n.database, err = statedir.OpenEngine(directory, logDirectory, engine.Options{CacheSize: config.DefaultCacheSize})
	}
	if err == nil {
		n.log, err = wal.Open(logDirectory, wal.Options{SegmentSize: 64 << 20, NoteBatch: n.noteBatch}, nil)
	}
	if err == nil {
		n.store, err = kv.Open(n.database, kv.Options{})
	}
	if err != nil {
		return nil, err
	}
	if n.batch = n.store.NewBatch(); *layout != "version4" {
		n.store.RaiseVersion(version.Latest)
	}
	for shard := range base.ShardID(shardCount) {
		err = errors.Join(err, n.batch.CreateShard(shard, raft.ImageMeta{Config: &raft.Config{}, IsLogOnly: shard%roleCount == roleCount-1}))
	}
	return n, errors.Join(err, n.advanceTime(0))
}

func (n *node) noteBatch(position wal.Position, _ []byte) {
	for index := range n.located {
		n.located[index].Offset += position.Offset
	}
	n.database.NoteEntries(position.Segment, n.located)
}

// advanceTime commits the batch, and runs the background work that is due after duration.
func (n *node) advanceTime(duration time.Duration) error {
	err := n.batch.Commit()
	for end := n.conditions.Now.Add(duration); err == nil; {
		n.conditions.Now = n.conditions.Now.Add(min(end.Sub(n.conditions.Now), time.Minute))
		n.database.SetConditions(n.conditions)
		if err = engine.RunDueWork(n.database); n.conditions.Now.Equal(end) {
			break
		}
	}
	return err
}

func (n *node) runOutage() (err error) {
	for remaining := int(outage.Seconds()) - 1; remaining >= 0 && err == nil; remaining-- {
		if err = n.writeEntries(); err == nil && remaining%checkpointSeconds == 0 {
			err = n.runCheckpoint()
		}
		err = errors.Join(err, n.advanceTime(time.Second))
	}
	return errors.Join(err, n.advanceTime(*wait))
}

// writeEntries logs and applies the puts of one second.
func (n *node) writeEntries() error {
	n.payload, n.located = n.payload[:0], n.located[:0]
	put := command.Command{RequestID: make([]byte, 16), Writes: []command.Write{{Value: make([]byte, *valueSize)}}}
	for range entryRate {
		shard := base.ShardID(n.random.Uint64() % shardCount)
		r, write := &n.replicas[shard], &put.Writes[0]
		write.Key = fmt.Appendf(write.Key[:0], "payment/%016x", n.random.Uint64())
		_, _ = n.random.Read(put.RequestID) // It never fails.
		_, _ = n.random.Read(write.Value)
		data := command.AppendCommand(make([]byte, 0, command.ComputeEncodedSize(&put)), &put)
		r.lastIndex, r.checksum = r.lastIndex+1, crc32.Update(r.checksum, crc32.IEEETable, data)
		r.unarchived = append(r.unarchived, raft.Entry{Index: r.lastIndex, Term: 1, Kind: raft.EntryNormal, Time: uint32(n.conditions.Now.Unix()), Data: data})
		n.located = append(n.located, engine.LoggedEntry{
			Shard: shard, Version: base.ComputeVersion(1, r.lastIndex), Offset: int64(len(n.payload)), Data: data, Term: 1,
		})
		if n.payload = append(n.payload, data...); shard%roleCount == 0 {
			n.backlogSize += len(data)
		}
		if err := n.batch.Apply(shard, r.unarchived[len(r.unarchived)-1:], nil); err != nil {
			return err
		}
	}
	_, err := n.log.Append(n.payload)
	return err
}

func (n *node) runCheckpoint() (err error) {
	for shard := 0; shard < shardCount && err == nil; shard++ {
		r := &n.replicas[shard]
		previous := raft.EntryID{Index: r.lastIndex - base.LogIndex(len(r.unarchived)), Term: 1}
		shardLayout := kv.ArchiveInLog
		if *layout == "sequential" && shard%roleCount == 0 {
			shardLayout = kv.ArchiveSequential
		}
		if *layout == "none" {
			r.unarchived = nil
		}
		err = errors.Join(n.batch.Archive(base.ShardID(shard), previous, r.unarchived, shardLayout), n.batch.Commit(), engine.RunDueWork(n.database))
		r.unarchived = nil
	}
	err = errors.Join(err, n.store.Flush(), n.log.Release(n.log.GetLastSequence()+1))
	n.database.AdoptSegments(n.log)
	return err
}

// runCatchUp reads the shards that the node leads, the same slice of each in turn.
func (n *node) runCatchUp() error {
	var pulled [shardCount]replica
	var buffer kv.ArchiveBuffer
	for slice := base.LogIndex(1); slice <= sliceCount && *layout != "none"; slice++ {
		for shard := base.ShardID(0); shard < shardCount; shard += roleCount {
			r, expected := &pulled[shard], &n.replicas[shard]
			for end := expected.lastIndex * slice / sliceCount; r.lastIndex < end; {
				buffer.Reset()
				found, err := n.store.ReadArchiveRange(&buffer, shard, r.lastIndex+1, min(int(end-r.lastIndex)**valueSize, 128<<10))
				if err != nil || len(found.Entries) == 0 {
					return errors.Join(err, fmt.Errorf("shard=%d: index=%d is not archived", shard, r.lastIndex+1))
				}
				for _, entry := range found.Entries {
					r.lastIndex, r.checksum = entry.Index, crc32.Update(r.checksum, crc32.IEEETable, entry.Data)
				}
			}
			if slice == sliceCount && r.checksum != expected.checksum {
				return fmt.Errorf("shard=%d: the archived entries differ from the logged ones", shard)
			}
		}
	}
	return nil
}

func (n *node) runCleaning() (err error) {
	for shard := range base.ShardID(shardCount) {
		err = errors.Join(err, n.batch.TrimArchive(shard, n.replicas[shard].lastIndex))
	}
	return errors.Join(err, n.advanceTime(24*time.Hour))
}

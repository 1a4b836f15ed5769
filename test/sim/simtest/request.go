package simtest

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/test/sim"
)

// NewLargePut returns a write of a unique value of at least size bytes.
func NewLargePut(c *sim.Cluster, size int) *sim.Operation {
	value := fmt.Append(make([]byte, size), len(c.Operations))
	return c.NewWrite(0, command.Command{Writes: []command.Write{{Key: c.GetKey(0, 0), Value: value}}})
}

func NewIncompressiblePut(c *sim.Cluster, size int) *sim.Operation {
	return NewIncompressibleShardPut(c, 0, size)
}

func NewIncompressibleShardPut(c *sim.Cluster, shard base.ShardID, size int) *sim.Operation {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(len(c.Operations)))
	write := command.Write{Key: fmt.Append(c.GetKey(shard, 0), c.GetTime()), Value: make([]byte, size)}
	_, _ = rand.NewChaCha8(seed).Read(write.Value) // It never fails.
	return c.NewWrite(shard, command.Command{Writes: []command.Write{write}})
}

func RunPuts(c *sim.Cluster, count int) {
	for index := range count {
		c.RunOperations(5*time.Second, c.NewPut(0, index%3))
	}
}

// RunAttempt sends operation to the leader once, and returns the code of the response.
func RunAttempt(c *sim.Cluster, operation *sim.Operation) command.Code {
	return RunSingleAttempt(c, operation).Response.Code
}

// WriteAllKeys gives every key a value of valueSize bytes, or deletes it if that is zero.
func WriteAllKeys(c *sim.Cluster, valueSize int) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		for keyIndex := range sim.KeyCount {
			write := command.Write{Key: c.GetKey(shard, keyIndex), Delete: valueSize == 0}
			if !write.Delete {
				write.Value = fmt.Appendf(nil, "%0*d", valueSize, len(c.Operations))
			}
			c.RunOperations(time.Minute, c.NewWrite(shard, command.Command{Writes: []command.Write{write}}))
		}
	}
}

// RunSingleAttempt submits operation to its leader once, and returns the response.
func RunSingleAttempt(c *sim.Cluster, operation *sim.Operation) *sim.Attempt {
	attempt := c.SubmitAttempt(c.FindLeader(operation.Shard), operation)
	c.WaitUntil("the response", time.Minute, func() bool { return attempt.Response != nil })
	return attempt
}

const (
	// A shard of BulkKeyCount values spans two delta chunks.
	BulkKeyCount  = 300
	BulkValueSize = 4000
	BulkShardSize = BulkKeyCount * BulkValueSize
	// Each disaster changes 4*changeCount keys of each shard: 1 in 25.
	changeCount = 3
)

// WriteBulkKeys writes incompressible values to count keys of each shard, or deletes them if valueSize is zero.
func WriteBulkKeys(c *sim.Cluster, first, count, valueSize int) {
	const keysPerCommand = 10
	for start, end := first, first+count; start < end; start += keysPerCommand {
		var operations []*sim.Operation
		for shard := range base.ShardID(c.Options.ShardCount) {
			var update command.Command
			for number := start; number < min(start+keysPerCommand, end); number++ {
				write := command.Write{Key: fmt.Appendf(nil, "bulk-%d-%d", shard, number), Delete: valueSize == 0}
				for range valueSize {
					write.Value = append(write.Value, byte(c.Random.Uint32()))
				}
				update.Writes = append(update.Writes, write)
			}
			operations = append(operations, c.NewWrite(shard, update))
		}
		c.RunOperations(time.Minute, operations...)
	}
}

type IgnoringResponder struct{}

func (IgnoringResponder) Respond(uint64, *command.Response) {}

func OverwriteAllShards(c *sim.Cluster) {
	for shard := range base.ShardID(c.Options.ShardCount) {
		c.RunOperations(time.Minute, c.NewPut(shard, 0))
	}
}

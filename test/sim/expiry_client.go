package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// Each write with a ttl is a transaction of two keys: the expiring key, and a permanent witness whose value is the true
// time before which that key must exist. A promotion keeps or drops both, so any scan can be checked by itself.

const (
	expiringKeyCount = 4
	witnessSuffix    = "/witness"
	maxDrawnTTL      = 20 * time.Second
)

func (c *Cluster) getExpiringPrefix(shard base.ShardID) []byte {
	return append([]byte("expiring"), c.GetKeyPrefix(shard)...)
}

// NewExpiringPut returns a write that is not among c.Operations. A ttl of zero makes the key permanent.
func (c *Cluster) NewExpiringPut(shard base.ShardID, keyIndex int, ttl time.Duration) *Operation {
	key, earliestExpiry := fmt.Append(c.getExpiringPrefix(shard), keyIndex), never
	if ttl > 0 {
		earliestExpiry = c.now + ttl
	}
	update := &command.Command{RequestID: fmt.Append(nil, "expiring", c.Random.Uint64()), Writes: []command.Write{
		{Key: key, Value: bytes.Repeat([]byte{' '}, c.Random.IntN(200)), Expiry: command.MakeExpiry(ttl, time.Time{})},
		{Key: fmt.Append(slices.Clip(key), witnessSuffix), Value: []byte(earliestExpiry.String())},
	}}
	request := command.Request{Shard: shard, Command: command.AppendCommand(nil, update)}
	return &Operation{Shard: shard, Command: update, StartedAt: c.now, Request: request}
}

func (c *Cluster) NewExpiryScan(shard base.ShardID) *Operation {
	query := command.Query{Kind: command.QueryScan, Key: c.getExpiringPrefix(shard), Limit: command.MaxPageItemCount}
	return &Operation{Shard: shard, Query: query, StartedAt: c.now, Request: command.Request{Shard: shard, Query: query}}
}

// checkExpiryScan fails if a completed scan lacks a key whose ttl has not passed, or has one that lost its ttl.
func (c *Cluster) checkExpiryScan(scan *Operation) {
	items := scan.Response.Page.Items
	for index, witness := range items {
		key, isWitness := bytes.CutSuffix(witness.Key, []byte(witnessSuffix))
		earliestExpiry, _ := time.ParseDuration(string(witness.Value))
		switch {
		case !isWitness:
		case index > 0 && bytes.Equal(items[index-1].Key, key):
			if item := items[index-1]; item.Version != witness.Version || item.Expiry.IsSet() != (earliestExpiry != never) {
				c.Failf("key=%q has version=%d and %+v, but its witness has version=%d and %s",
					key, item.Version, item.Expiry, witness.Version, witness.Value)
			}
		case scan.EndedAt < earliestExpiry:
			c.Failf("key=%q has expired at %s, but its ttl lasts until %s", key, scan.EndedAt, earliestExpiry)
		default:
			c.Counts["read of an expired key"]++
		}
	}
}

func countExpiringItems(scan *Operation) (count int) {
	for _, item := range scan.Response.Page.Items {
		if item.Expiry.IsSet() {
			count++
		}
	}
	return count
}

// CountExpiringKeys returns the number of keys of shard that have a ttl. It fails if one has expired early.
func (c *Cluster) CountExpiringKeys(shard base.ShardID) int {
	scan := c.NewExpiryScan(shard)
	c.RunOperations(time.Minute, scan)
	c.checkExpiryScan(scan)
	return countExpiringItems(scan)
}

// StartExpiryClient writes and checks keys with a ttl until StopClients. Every third seed has none, so that its idle
// shards get no entries at all.
func (c *Cluster) StartExpiryClient(interval time.Duration) {
	if c.Options.Seed%3 == 0 {
		return
	}
	worker := c.NewClient()
	worker.IsActive, c.Clients, c.hasExpiryClient = true, append(c.Clients, worker), true
	var runOperation func()
	runOperation = func() {
		if !worker.IsActive {
			return
		}
		shard, deadline := base.ShardID(c.Random.IntN(c.Options.ShardCount)), c.now+c.DrawDuration(0, operationTimeout)
		operation := c.NewExpiryScan(shard)
		if c.DrawChance(0.3) {
			ttl := c.DrawDuration(0, DrawItem(c, []time.Duration{0, time.Second, 5 * time.Second, maxDrawnTTL, maxDrawnTTL}))
			operation = c.NewExpiringPut(shard, c.Random.IntN(expiringKeyCount), ttl)
		}
		worker.RetryOperation(operation, func() bool { return worker.IsActive && c.now < deadline }, func() {
			if worker.IsActive && !operation.IsWrite() && operation.Response != nil {
				c.checkExpiryScan(operation)
			}
			c.Schedule(c.DrawDuration(0, 2*interval), runOperation)
		})
	}
	c.Schedule(interval, runOperation)
}

// waitForExpiry waits until every key of the expiry client that has a ttl is removed.
func (c *Cluster) waitForExpiry() {
	for shard := base.ShardID(0); c.hasExpiryClient && int(shard) < c.Options.ShardCount; shard++ {
		c.PollUntil(fmt.Sprintf("the keys of shard=%d to expire", shard), 2*maxDrawnTTL, func() bool {
			scan := c.NewExpiryScan(shard)
			c.RunOperations(time.Minute, scan)
			return countExpiringItems(scan) == 0
		})
	}
}

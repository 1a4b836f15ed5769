package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

const (
	probeInterval = 250 * time.Millisecond
	maxTTL        = 20 * time.Second
	// maxTokenAge bounds the time from a get to the write that requires its recovery token.
	maxTokenAge = 30 * time.Second
)

// newProbeKey returns a key that no scan or feed of the run records.
func (r *recorder) newProbeKey() []byte {
	return fmt.Append(nil, "probes/", r.prefix, r.writeCount.Add(1))
}

// runProbeCall calls the Go client once no restriction to a site is in force. It returns false if the recorder stops first.
func (r *recorder) runProbeCall(function func(context.Context, *client.Client) error) (call record.Call, isSent bool) {
	for r.options.Restrictions.getSite() != "" {
		if !r.sleepFor(retryInterval) {
			return call, false
		}
	}
	call, err := r.goTransport.runCall("", func(ctx context.Context, target store) error { return function(ctx, target.(goStore).Client) })
	if err != nil {
		setFailure(&call, err)
	}
	return call, true
}

// runProbeWrite is runProbeCall, unless writes are suspended.
func (r *recorder) runProbeWrite(function func(context.Context, *client.Client) error) (call record.Call, isSent bool) {
	r.options.Restrictions.runUnlessSuspended(func() { call, isSent = r.runProbeCall(function) })
	return call, isSent
}

// probeKey returns CodeNotFound for an absent key, and the empty code for a present one.
func (r *recorder) probeKey(key []byte) (call record.Call, item client.Item) {
	call, isSent := r.runProbeCall(func(ctx context.Context, target *client.Client) (err error) {
		item, err = target.Get(ctx, key)
		return err
	})
	if !isSent {
		call.Code = record.CodeKilled
	}
	return call, item
}

// probeExpiry writes a key with a TTL, and reads it until it is absent.
func (r *recorder) probeExpiry() {
	key := r.newProbeKey()
	expiry := &record.Expiry{Key: string(key), Shard: r.goClients[0].ComputeShard(key), TTL: time.Second + rand.N(maxTTL).Truncate(time.Millisecond)}
	call, isSent := r.runProbeWrite(func(ctx context.Context, target *client.Client) error {
		_, err := target.Put(ctx, key, key, client.WithTTL(expiry.TTL))
		return err
	})
	if expiry.Interval = call.Interval; !isSent || call.Code != "" {
		return
	}
	// One get starts just before the earliest time of the removal.
	delay := expiry.TTL - call.GetDuration() - 50*time.Millisecond
	for ; expiry.Absence.End == 0 && r.sleepFor(delay); delay = retryInterval {
		switch call, _ := r.probeKey(key); client.Code(call.Code) {
		case "":
			expiry.LastPresence = call.Interval
		case client.CodeNotFound:
			expiry.Absence = call.Interval
		}
	}
	r.writer.AppendLine(record.Line{Expiry: expiry})
}

// probeRecoveryToken reads a token, and later requires it in another shard.
func (r *recorder) probeRecoveryToken() {
	source, item := r.probeKey([]byte(r.formatGroupKey(0, rand.IntN(groupKeyCount))))
	if source.Code != "" || !r.sleepFor(rand.N(maxTokenAge)) {
		return
	}
	key := r.newProbeKey()
	write := &record.TokenWrite{Key: string(key), Source: source.Interval, RequiredToken: item.RecoveryToken}
	var isSent bool
	write.Call, isSent = r.runProbeWrite(func(ctx context.Context, target *client.Client) error {
		result, err := target.Put(ctx, key, key, client.IfRecoveryToken(write.RequiredToken))
		if write.ReturnedToken = result.RecoveryToken; err != nil {
			write.ReturnedToken = setFailure(&record.Call{}, err).RecoveryToken
		}
		return err
	})
	if write.Code == record.CodeTokenChanged {
		call, _ := r.probeKey(key)
		write.IsPresent = call.Code == ""
	}
	if isSent {
		r.writer.AppendLine(record.Line{TokenWrite: write})
	}
}

package recovery

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/test/sim"
)

var revertedPrefixes = []string{"first/", "second/", "third/"}

func TestRandomRetriesAfterPartialReverts(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			counts := runChild(t, seed+1, "-script=retry-after-partial-reverts").Counts
			for _, name := range []string{"retry of a whole transfer", "retry of an absent transfer", "retry of a split transfer"} {
				assert.Positive(t, counts[name], name)
			}
		})
	}
}

// retryAfterPartialReverts retries each transfer after each random revert of a prefix, and after a promotion without a loss.
func (s *scenario) retryAfterPartialReverts() {
	const transferCount, revertCount = 40, 4
	var transfers []*command.Command
	for index := range transferCount {
		transfers = append(transfers, s.drawPrefixedTransfer(index))
	}
	var revertTimes []time.Duration
	retryTransfers := func() {
		s.RunFor(3 * time.Second)
		revertTimes = append(revertTimes, s.GetTime())
		s.RunFor(3 * time.Second)
		for _, transfer := range transfers {
			s.checkTransferRetry(transfer)
		}
		s.RunFor(3 * time.Second)
	}
	retryTransfers()
	for range revertCount {
		asOf, prefix := formatTime(sim.DrawItem(s.Cluster, revertTimes)), sim.DrawItem(s.Cluster, revertedPrefixes)
		s.requireSuccess(s.runCommand("revert", "--confirm", sim.ClusterName, "--as-of="+asOf, "--prefix="+prefix, "--allow-partial-transactions"), nil)
		retryTransfers()
	}
	s.DestroySite(s.getPrimarySite())
	s.requireSuccess(s.runCommand("dr", "fence", "--operator=simulation", "--confirm-primary-fenced", sim.ClusterName, "--no-evidence"), nil)
	s.requireSuccess(s.runCommand("dr", "promote", "--operator=simulation"), nil)
	retryTransfers()
}

// drawPrefixedTransfer adds 1 to keys that no other index has. With a bound, a shard that has the key rejects the prepare of a retry.
func (s *scenario) drawPrefixedTransfer(index int) *command.Command {
	transfer := &command.Command{RequestID: fmt.Append(nil, "transfer-", index)}
	for writeIndex := range 2 + s.Random.IntN(3) {
		key := fmt.Appendf(nil, "%s{%d.%d}/%d", sim.DrawItem(s.Cluster, revertedPrefixes), index, s.Random.IntN(2), writeIndex)
		addition := &command.Addition{Amount: 1, Max: sim.DrawItem(s.Cluster, []int64{1, math.MaxInt64})}
		transfer.Writes = append(transfer.Writes, command.Write{Key: key, Add: addition})
	}
	return transfer
}

// checkTransferRetry sends transfer, and compares its result with the presence of its keys.
func (s *scenario) checkTransferRetry(transfer *command.Command) {
	home, err := command.ValidateTransaction(transfer, s.Options.ShardCount)
	if err != nil {
		s.Failf("validate request_id=%s: %v", transfer.RequestID, err)
	}
	before := s.readWrittenValues(transfer)
	name, expectedStatus, expectedValues := "retry of a split transfer", command.StatusPartlyReverted, before
	if !slices.Contains(before, "") {
		name, expectedStatus = "retry of a whole transfer", command.StatusApplied
	} else if !slices.Contains(before, "1") {
		name, expectedStatus, expectedValues = "retry of an absent transfer", command.StatusApplied, slices.Repeat([]string{"1"}, len(before))
	}
	result := s.sendUntilAnswered(command.Request{Shard: home, Command: command.AppendCommand(nil, transfer), IsMultiTag: transfer.IsMultiTag()}).Result
	if after := s.readWrittenValues(transfer); result.Status != expectedStatus || !slices.Equal(after, expectedValues) {
		s.Failf("the %s with request_id=%s and values=%q has status=%d and values=%q, expected status=%d and values=%q",
			name, transfer.RequestID, before, result.Status, after, expectedStatus, expectedValues)
	}
	s.counts[name]++
}

// readWrittenValues returns the value of the key of each write of transfer, which is empty for an absent key.
func (s *scenario) readWrittenValues(transfer *command.Command) (values []string) {
	for _, write := range transfer.Writes {
		query := command.Query{Kind: command.QueryGet, Key: write.Key}
		page := s.sendUntilAnswered(command.Request{Shard: topology.ComputeShard(write.Key, s.Options.ShardCount), Query: query}).Page
		values = append(values, string(append(page.Items, command.Item{})[0].Value))
	}
	return values
}

// sendUntilAnswered repeats request at the leader of its shard until the response has command.CodeOK.
func (s *scenario) sendUntilAnswered(request command.Request) (response *command.Response) {
	request.Timeout = attemptTimeout
	for deadline := s.GetTime() + time.Minute; s.GetTime() < deadline; s.RunFor(10 * time.Millisecond) {
		if leader := s.FindLeader(request.Shard); leader != nil {
			response = nil
			submitRequest(leader, request, func(received *command.Response) {
				response = new(*received)
				response.Page.Items = slices.Clone(received.Page.Items)
			})
			if s.WaitUntil("the response", time.Minute, func() bool { return response != nil }); response.Code == command.CodeOK {
				return response
			}
		}
	}
	s.Failf("shard=%d has not answered, last response=%+v", request.Shard, response)
	return nil
}

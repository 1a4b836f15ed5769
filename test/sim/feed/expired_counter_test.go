package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/promotion"
	"github.com/puvela/twinkv/internal/net/feedreader"
	"github.com/puvela/twinkv/test/sim"
	"github.com/puvela/twinkv/test/sim/simtest"
)

func TestReappliedTransferHasDebitOfExpiredCounter(t *testing.T) {
	const ttl = time.Minute
	runSchedule(t, sim.Options{NodeCount: 4, ShardCount: 2}, func(f *fixture) {
		consumer := f.StartConsumer(Options{IncludesSingleSite: true})
		f.CommitTransaction(command.Write{Key: f.MakeKey("hold"), Value: []byte("1000"), Expiry: command.MakeExpiry(ttl, time.Time{})})
		heal := simtest.CutLinkUntilAsync(f.Cluster)
		credit := command.Write{Key: append(f.GetKeyPrefix(1), "balance"...), Add: &command.Addition{Amount: 250, Max: 250}}
		transfer := command.Command{RequestID: []byte("capture"), Writes: []command.Write{f.MakeAddition("hold", -250), credit}}
		f.FindLeader(0).SubmitRequest(command.Request{Command: command.AppendCommand(nil, &transfer), IsMultiTag: true}, func(*command.Response) {})
		f.RunFor(time.Second)
		f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
		heal()
		file, _ := f.ExportDisks(f.GetSiteNodes(simtest.East)...)
		f.RunFor(2 * ttl)
		require.Empty(t, f.ApplyExport(file))
		require.Empty(t, f.ReadContents())
		consumer.CheckCompleteness()
		var amounts []int64
		for _, change := range consumer.ListChanges() {
			for _, write := range change.Writes {
				if change.Cause == feedreader.CauseReapplied && write.Amount != 0 {
					amounts = append(amounts, write.Amount)
				}
			}
		}
		require.ElementsMatch(t, []int64{-250, 250}, amounts)
	})
}

// The consumer requires that the value of each addition follows from the previous one.
func TestReappliedAdditionHasBaseOfCounterThatOneSiteExpired(t *testing.T) {
	const ttl = time.Minute
	for name, test := range map[string]struct {
		delayBeforeAddition, delayBeforeApply time.Duration
		expected                              []string
	}{
		"promoted site": {0, 2 * ttl, []string{"1000", "1008"}},
		"old site":      {2 * ttl, 0, []string{"", "8"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, sim.Options{NodeCount: 4, ShardCount: 2}, func(f *fixture) {
				consumer := f.StartConsumer(Options{IncludesSingleSite: true})
				put := command.Write{Key: f.MakeKey("hold"), Value: []byte("1000"), Expiry: command.MakeExpiry(ttl, time.Time{})}
				f.CommitTransaction(put)
				heal := simtest.CutLinkUntilAsync(f.Cluster)
				if test.delayBeforeApply == 0 { // The ttl of this value restarts when it returns.
					f.CommitTransaction(put)
				}
				f.RunFor(test.delayBeforeAddition)
				f.CommitTransaction(f.MakeAddition("hold", 8))
				f.RunFor(time.Second)
				f.PromoteAfterLoss(simtest.East, promotion.PromoteOptions{})
				heal()
				file, _ := f.ExportDisks(f.GetSiteNodes(simtest.East)...)
				f.RunFor(test.delayBeforeApply)
				require.Empty(t, f.ApplyExport(file))
				consumer.CheckCompleteness()
				var values []string
				for _, change := range consumer.ListChanges() {
					if change.Cause == feedreader.CauseReapplied {
						values = nil
						for _, write := range change.Writes {
							values = append(values, string(write.Value))
						}
					}
				}
				require.Equal(t, test.expected, values)
			})
		})
	}
}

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

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/knownissue"
)

func TestKnownIssueLaterExportHidesPartialTransaction(t *testing.T) {
	runReconcileTest(t, Options{CheckpointSize: 64 << 20}, func(s *reconciledShard) {
		s.skipVersions()
		s.CreateSnapshot(time.Minute)
		last := s.commitTransaction(command.Write{Key: s.makeKey("absent0"), Delete: true}).Response.Result.Version
		file, secondFile := s.exportTwoPromotions(func() *Operation {
			return s.NewWrite(0, command.Command{Writes: []command.Write{{Key: s.makeKey("unrelated0"), Delete: true}}})
		}, func() []byte {
			s.promoteAfterLoss(east, heldPromotion)
			var writes []command.Write
			for index := range largeKeyCount {
				writes = append(writes, s.makePut(fmt.Sprintf("large%d/0", index), command.MaxValueSize-16))
			}
			return s.encodeExport(last, command.ReapplicationRules{IsUnconditional: true}, writes)
		}, func() { s.ResumeWrites() })
		require.Empty(t, s.applyExport(secondFile))
		s.applyFirstParts(file)
		shards := s.listPartlyAppliedShards()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotEmpty(t, shards) })
	})
}

package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/storage/kv"
	"github.com/puvela/twinkv/internal/storage/staging"
)

func TestExportOmitsRejectionsThatJobHasRecorded(t *testing.T) {
	part := command.Reapplication{Version: 1, Requests: []command.RequestRecord{{RequestID: []byte("id"), Result: command.Result{Status: command.StatusApplied}}}}
	for _, isRejection := range []bool{false, true} {
		header := command.Reapplication{Version: 1, ReapplicationRules: command.ReapplicationRules{Generation: 1, IsRejection: isRejection}}
		writes, err := listReappliedJobWrites(&kv.InstalledPart{
			Job: staging.Job{Descriptor: string(command.AppendReapplication(nil, &header))}, Data: command.AppendReapplication(nil, &part),
		}, Write{})
		require.NoError(t, err)
		require.Equal(t, isRejection, len(writes) == 0)
	}
}

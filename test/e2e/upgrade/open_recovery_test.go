package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/version"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
)

const (
	// The promotion drops a put of conflictKey, and then droppedTransferCount transfers of 1 from payerKey to payeeKey.
	conflictKey, payerKey, payeeKey = "conflict", "{payer}", "{payee}"
	droppedTransferCount            = 600
)

func makeTransfer(index int) *client.Transaction {
	return &client.Transaction{RequestID: fmt.Append(nil, "transfer-", index), Writes: []client.Write{
		{Key: []byte(payerKey), Add: &client.Addition{Amount: -1}},
		{Key: []byte(payeeKey), Add: &client.Addition{Amount: 1}},
		{Key: []byte("{payer}last"), Value: []byte(strconv.Itoa(index))},
	}}
}

func TestGenerateOpenRecovery(t *testing.T) {
	g := startGenerator(t, "open-recovery", version.V5, interruptedOptions)
	writeRound(t, g.Fixture, 0)
	require.NoError(t, g.Cluster.CutLink(t.Context(), link.Cut{}))
	g.putValues(map[string]string{conflictKey: "dropped"})
	for index := range droppedTransferCount {
		_, err := g.connected.Commit(t.Context(), makeTransfer(index))
		require.NoError(t, err)
	}
	g.fencePrimary()
	g.runOldCommand("dr", "promote")
	g.putValues(map[string]string{conflictKey: "later"})
	g.exportDroppedWrites()

	g.interruptCommand(func() bool {
		item, err := g.connected.Get(g.Context, []byte(payeeKey))
		return err == nil && len(item.Value) > 1
	}, "dr", "reconcile", "apply", g.getNodePath(droppedExportName))
	require.False(t, g.hasValue(payeeKey, strconv.Itoa(droppedTransferCount)), "the interruption came too late")
	require.Contains(t, g.runOldCommand("dr", "conflicts", "list"), conflictKey)
	g.stopAndArchive()
}

func TestOpenRecoveryFinishes(t *testing.T) {
	t.Parallel()
	for name, exportsAgain := range map[string]bool{"earlier export": false, "old disks": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := extractCluster(t, getArchivePath("open-recovery", version.V5), interruptedOptions)
			require.NoError(t, f.Cluster.StartProcesses(f.Context, devcluster.SiteWest))
			f.WaitForStatus(func(status *twinkvv1.Status) bool { return status.ServingShardCount == shardCount })
			finalizeUpgrade(f)
			exportPath := filepath.Join(getDataPath(f), droppedExportName)
			if exportsAgain {
				export := f.RunCommand("dr", "reconcile", filepath.Join(getDataPath(f), "east-1"), filepath.Join(getDataPath(f), "east-2"))
				require.NoError(t, os.WriteFile(exportPath, []byte(export), 0o600))
			}
			result := f.TryCommand("dr", "reconcile", "apply", exportPath)
			require.Equal(t, 5, result.ExitCode, result.Stderr)
			require.Contains(t, f.RunCommand("dr", "conflicts", "list"), conflictKey)

			connected := f.ConnectClient()
			for _, index := range []int{0, droppedTransferCount - 1} {
				retry, err := connected.Commit(f.Context, makeTransfer(index))
				require.NoError(t, err)
				require.True(t, retry.Replayed)
			}
			expected := computeContents(0)
			expected[conflictKey], expected["{payer}last"] = "later", strconv.Itoa(droppedTransferCount-1)
			expected[payerKey], expected[payeeKey] = strconv.Itoa(-droppedTransferCount), strconv.Itoa(droppedTransferCount)
			require.Equal(t, expected, scanValues(t, f))
		})
	}
}

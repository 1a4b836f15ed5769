package exportfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

func makeRemovalPlan(exportPath string) *failoverpb.Plan {
	return &failoverpb.Plan{
		Membership: &controlpb.MembershipRecord{ClusterId: 1, Generation: 2},
		Report:     &twinkvv1.PromotionReport{Removal: &twinkvv1.Removal{ExportPath: exportPath}},
	}
}

func TestOnlyCompleteExportHasPathOfReport(t *testing.T) {
	plan, unit := makeRemovalPlan(filepath.Join(t.TempDir(), "export")), &command.Reapplication{Version: 7}
	var expected bytes.Buffer
	writer := NewWriter(&expected, MakeOrigin(plan))
	for shard := range base.ShardID(2) {
		require.NoError(t, writer.WriteRemoval(shard, unit))
	}
	require.NoError(t, writer.Flush())
	for _, isComplete := range []bool{false, true} {
		export, err := Directory{}.RecreateExport(plan)
		require.NoError(t, err)
		for shard := range base.ShardID(2) {
			require.NoError(t, export.EncodePieces(shard, []*command.Reapplication{unit})())
		}
		path, err := export.Commit(isComplete)
		require.NoError(t, err)
		require.Equal(t, isComplete, Directory{}.HasExport(plan))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(actual))
	}
}

func TestRecreatedExportOnAnotherMachine(t *testing.T) {
	workingDirectory, chosenDirectory := t.TempDir(), t.TempDir()
	t.Chdir(workingDirectory)
	for directory, expected := range map[string]string{"": workingDirectory, chosenDirectory: chosenDirectory} {
		export, err := Directory{Path: directory}.RecreateExport(makeRemovalPlan(filepath.Join(t.TempDir(), "absent", "export")))
		require.NoError(t, err)
		require.Equal(t, filepath.Join(expected, "export"), export.GetPath())
		export.Close()
	}
}

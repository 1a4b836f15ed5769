package exportfile

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/controlpb"
	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/core/topology"
	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

func TestExportAppearsOnlyWithAllParts(t *testing.T) {
	directory, unit := t.TempDir(), &command.Reapplication{Version: 7}
	first, err := Directory(directory).CreateRemovalExport("name", &topology.Topology{ClusterID: 1, Generation: 1})
	require.NoError(t, err)
	for _, shard := range []base.ShardID{0, 3} {
		require.NoError(t, first.WriteRemoval(shard, unit))
	}
	require.NoError(t, first.DiscardShard(3))
	require.NoError(t, first.WriteRemoval(1, unit))
	path, err := first.Commit(false)
	require.NoError(t, err)
	plan := &failoverpb.Plan{
		Membership: &controlpb.MembershipRecord{ClusterId: 1, Generation: 2},
		Report:     &twinkvv1.PromotionReport{Removal: &twinkvv1.Removal{ExportPath: path, LargeShards: []uint32{2}}},
	}
	interrupted, err := Parts{}.CreatePart(plan, 2)
	require.NoError(t, err)
	defer interrupted.Close()
	require.ErrorContains(t, Parts{}.JoinParts(plan), path+".part-2")
	require.NoFileExists(t, path)

	part, err := Parts{}.CreatePart(plan, 2)
	require.NoError(t, err)
	require.NoError(t, part.WriteRemoval(2, unit))
	_, err = part.Commit(true)
	require.NoError(t, err)
	var expected bytes.Buffer
	writer := NewWriter(&expected, MakeOrigin(plan))
	for shard := range base.ShardID(3) {
		require.NoError(t, writer.WriteRemoval(shard, unit))
	}
	require.NoError(t, writer.Flush())
	for range 2 {
		require.NoError(t, Parts{}.JoinParts(plan))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected.String(), string(actual))
		files, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, files, 1)
	}
}

func TestInterruptedJoinContinuesInLargestPart(t *testing.T) {
	path := t.TempDir() + "/export"
	plan := &failoverpb.Plan{Report: &twinkvv1.PromotionReport{Removal: &twinkvv1.Removal{ExportPath: path, LargeShards: []uint32{2, 5}}}}
	largeContent := bytes.Repeat([]byte("2"), 1<<20)
	require.NoError(t, os.WriteFile(path+".part-first", []byte("first"), exportMode))
	require.NoError(t, os.WriteFile(path+".part-2", largeContent, exportMode))
	largePart, err := os.Stat(path + ".part-2")
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(path+".part-5", 0o700)) // Its read fails after the first part is appended.
	require.Error(t, Parts{}.JoinParts(plan))
	require.NoFileExists(t, path)

	require.NoError(t, os.Remove(path+".part-5"))
	require.NoError(t, os.WriteFile(path+".part-5", []byte("5"), exportMode))
	require.NoError(t, Parts{}.JoinParts(plan))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first5", string(bytes.TrimPrefix(content, largeContent)))
	joined, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, os.SameFile(largePart, joined))
}

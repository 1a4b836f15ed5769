package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/env"
	"github.com/puvela/twinkv/internal/core/env/envtest"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/wal"
)

// hungFlushEnvironment never runs a task of env.QueueFlush.
type hungFlushEnvironment struct{ *envtest.Environment }

func (e hungFlushEnvironment) SubmitTask(queue env.Queue, task env.Task) {
	if queue != env.QueueFlush {
		e.Environment.SubmitTask(queue, task)
	}
}

func TestSegmentIsPreparedDuringFlush(t *testing.T) {
	environment := hungFlushEnvironment{envtest.NewEnvironment()}
	file, err := wal.Open(disk.NewMemory(environment.GetRandom()), wal.Options{}, NewContents().ReplayBatch)
	require.NoError(t, err)
	appender := MakeAppender(environment, file, environment.Stop)
	require.NoError(t, appender.AppendBlocking(make([]byte, eagerBatchSize)))
	require.True(t, file.NeedsPrepare())

	appender.PrepareSegment()
	require.True(t, environment.RunNextTask())
	require.False(t, file.NeedsPrepare())
}

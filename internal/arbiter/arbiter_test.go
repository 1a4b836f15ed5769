package arbiter

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
	"github.com/puvela/twinkv/internal/storage/watermark"
)

// host is the machine of an arbiter.
type host struct {
	*Arbiter
	random    *rand.Rand
	directory *disk.Memory
	mark      *watermark.Record
}

func startHost(t *testing.T, seed uint64) *host {
	random := rand.New(rand.NewPCG(seed, 0))
	h := &host{random: random, directory: disk.NewMemory(random), mark: &watermark.Record{}}
	h.restartProcess(t)
	return h
}

func (h *host) restartProcess(t *testing.T) {
	var err error
	h.Arbiter, err = Open(h.directory, h.mark, h.random.Uint64(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
}

func (h *host) sendRequest(t *testing.T, generation uint32, stateID uint64, isFence bool) *arbiterpb.State {
	state, err := h.ExecuteRequest(&arbiterpb.Request{ClusterId: 7, Generation: generation, StateId: stateID, Fence: isFence})
	require.NoError(t, err)
	return state
}

func TestFenceEndsOneGeneration(t *testing.T) {
	h := startHost(t, 1)
	recorded := h.sendRequest(t, 1, 2, false)
	require.EqualValues(t, 2, h.sendRequest(t, 1, 0, true).StateId)
	h.restartProcess(t)
	refused := h.sendRequest(t, 1, 5, false)
	require.Equal(t, recorded.Id, refused.Id)
	require.True(t, refused.Fenced)
	require.EqualValues(t, 2, refused.StateId)

	require.EqualValues(t, 11, h.sendRequest(t, 2, 11, false).StateId)
	require.False(t, h.sendRequest(t, 1, 0, true).Fenced)
	_, err := h.ExecuteRequest(&arbiterpb.Request{ClusterId: 8, Generation: 3})
	require.ErrorContains(t, err, "belongs to cluster ID=7")
}

// Whatever happens to the host, the replies under one ID never lose a record or a fence.
func TestRepliesOfOneIDAreMonotonic(t *testing.T) {
	for seed := range uint64(200) {
		h := startHost(t, seed)
		backup, replies := h.directory.Clone(), map[uint64]*arbiterpb.State{}
		for stateID := range uint64(60) {
			switch h.random.IntN(12) {
			case 0:
				backup = h.directory.Clone()
			case 1:
				h.directory = backup.Clone()
			case 2:
				h.directory = disk.NewMemory(h.random)
			case 3:
				h.directory.FlipRandomBit()
			case 4:
				h.directory.Crash()
				h.mark = &watermark.Record{}
			case 5:
				h.directory.SetFault(func(disk.Operation) error { return errors.New("injected") })
				_, err := h.ExecuteRequest(&arbiterpb.Request{ClusterId: 7, Generation: 1})
				require.ErrorContains(t, err, "injected")
				h.directory.SetFault(nil)
			}
			h.restartProcess(t)
			reply := h.sendRequest(t, 1, stateID*h.random.Uint64N(2), h.random.IntN(10) == 0)
			earlier := replies[reply.Id]
			require.GreaterOrEqual(t, reply.StateId, earlier.GetStateId(), "seed=%d", seed)
			if earlier.GetFenced() {
				require.True(t, reply.Fenced, "seed=%d", seed)
				require.Equal(t, earlier.StateId, reply.StateId, "seed=%d", seed)
			}
			replies[reply.Id] = reply
		}
	}
}

// unreadableFile fails each opening of one file.
type unreadableFile struct {
	disk.FS
	name string
}

func (u unreadableFile) OpenFile(name string) (disk.File, error) {
	if name == u.name {
		return nil, disk.ErrReadFailed
	}
	return u.FS.OpenFile(name)
}

func TestOneDamagedFileLosesNothing(t *testing.T) {
	for _, name := range []string{datadir.ArbiterFile, datadir.ArbiterMirrorFile} {
		for _, isUnreadable := range []bool{false, true} {
			h := startHost(t, 1)
			h.sendRequest(t, 1, 2, false)
			expected := h.sendRequest(t, 1, 0, true)
			var directory disk.FS = unreadableFile{h.directory, name}
			if !isUnreadable {
				directory = h.directory
				require.NoError(t, disk.ReplaceFile(directory, name, []byte("a wrong checksum")))
			}
			reopened, err := Open(directory, h.mark, 1, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, reopened.makeReply()), "file=%s isUnreadable=%t state=%v", name, isUnreadable, reopened.state)
		}
	}
}

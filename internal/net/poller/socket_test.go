package poller_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/puvela/twinkv/internal/net/poller"
	"github.com/puvela/twinkv/internal/net/poller/pollertest"
)

const testTimeout = 20 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func connectAttached(t *testing.T, p *poller.Poller) (*net.TCPConn, *poller.Socket) {
	client, server := pollertest.Connect(t, p)
	require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, server.Attach())
	return client, server
}

func readAll(server *poller.Socket) (data []byte, err error) {
	server.RunReader(func() { data, err = io.ReadAll(server) })
	return data, err
}

// echoRandomly returns the input of server to its client, and moves between goroutines and epoll sets at random.
func echoRandomly(server *poller.Socket, random *rand.Rand) error {
	defer server.CloseWriteAfterDrain()
	for buffer := make([]byte, 1<<17); ; {
		size, err := server.Read(buffer[:1<<(4+random.IntN(14))])
		if err == nil {
			_, err = server.Write(buffer[:size])
		}
		if err == nil && random.IntN(8) == 0 {
			err = server.SetDeferred(random.IntN(2) == 0)
		}
		if err != nil {
			return err
		}
		if random.IntN(8) == 0 {
			server.DetachReader()
		}
	}
}

// A lost edge would stall a connection. There are more of them than one iteration reads inline.
func TestEchoPreservesEveryStream(t *testing.T) {
	p := pollertest.Start(t)
	var group errgroup.Group
	for seed := range uint64(100) {
		client, server := connectAttached(t, p)
		expected := make([]byte, 512<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		go server.RunReader(func() { assert.ErrorIs(t, echoRandomly(server, rand.New(rand.NewPCG(seed, 0))), io.EOF) })
		group.Go(func() error {
			for rest, random := expected, rand.New(rand.NewPCG(seed, 1)); len(rest) > 0; {
				size, err := client.Write(rest[:min(len(rest), 1<<random.IntN(18))])
				if err != nil {
					return err
				}
				rest = rest[size:]
				time.Sleep(time.Duration(random.IntN(2)) * time.Millisecond)
			}
			return client.CloseWrite()
		})
		group.Go(func() error {
			actual, err := io.ReadAll(client)
			assert.True(t, bytes.Equal(expected, actual), "seed=%d", seed)
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestInputAndEndBeforeAttachAreRead(t *testing.T) {
	client, server := pollertest.Connect(t, pollertest.Start(t))
	_, err := client.Write([]byte("early"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	require.NoError(t, server.Attach())
	data, err := readAll(server)
	require.NoError(t, err)
	require.Equal(t, "early", string(data))
}

func TestDeadlineAndCloseInterruptReadWithoutLoop(t *testing.T) {
	p := pollertest.Start(t)
	_, expiring := connectAttached(t, p)
	_, closing := connectAttached(t, p)
	p.Close()
	require.NoError(t, expiring.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := readAll(expiring)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	time.AfterFunc(10*time.Millisecond, func() { _ = closing.Close() })
	_, err = readAll(closing)
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestWriteToStalledClientDoesNotBlock(t *testing.T) {
	const size = 32 << 20
	client, server := connectAttached(t, pollertest.Start(t))
	_, err := server.Write(make([]byte, size))
	require.NoError(t, err)
	require.ErrorIs(t, server.WaitForDrain(time.Now().Add(50*time.Millisecond)), os.ErrDeadlineExceeded)
	require.Positive(t, server.GetBacklogSize())
	_, err = io.CopyN(io.Discard, client, size)
	require.NoError(t, err)
	require.NoError(t, server.WaitForDrain(time.Now().Add(testTimeout)))
	server.Reset()
	_, err = io.ReadAll(client)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestLongBacklogKeepsItsOrder(t *testing.T) {
	client, server := connectAttached(t, pollertest.Start(t))
	expected, actual := make([]byte, 32<<20), make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for part := range slices.Chunk(expected, 100_000) {
		_, err := server.Write(part)
		require.NoError(t, err)
	}
	require.Greater(t, server.GetBacklogSize(), len(expected)/4)
	_, err := io.ReadFull(client, actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.NoError(t, server.WaitForDrain(time.Now().Add(testTimeout)))
	require.Zero(t, server.GetBacklogSize())
}

func TestOffloadedSocketsAreReadAndFlushed(t *testing.T) {
	p, err := poller.New()
	require.NoError(t, err)
	t.Cleanup(p.Close)
	go p.Run(func() {
		p.BeginIteration()
		p.ActivateOffload()
		p.ReadSockets(false)
		time.Sleep(time.Millisecond) // The readers schedule their flushes meanwhile.
		p.ArmDeferredSockets()
		p.FinishIteration()
	})
	var group errgroup.Group
	for range 100 {
		client, server := connectAttached(t, p)
		require.NoError(t, server.SetDeferred(true))
		sendResponse := func() { _, _ = server.Write([]byte{0}) }
		go server.RunReader(func() {
			for buffer := []byte{0}; ; {
				if _, err := server.Read(buffer); err != nil {
					return
				}
				if !server.ScheduleFlush(sendResponse) {
					sendResponse()
				}
			}
		})
		group.Go(func() (err error) {
			for count := 0; count < 50 && err == nil; count++ {
				if _, err = client.Write([]byte{0}); err == nil {
					_, err = client.Read([]byte{0})
				}
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

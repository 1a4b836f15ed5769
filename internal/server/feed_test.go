package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/net/connlimit"
)

func TestNoCertificateLocksOutOtherFeeds(t *testing.T) {
	var slots feedSlots
	acquireAll := func(name string) (feeds []context.Context, releaseLast func()) {
		for {
			ctx, release, err := slots.acquireSlot(t.Context(), name)
			if err != nil {
				require.Equal(t, client.CodeOverloaded, client.GetCode(err))
				return feeds, releaseLast
			}
			feeds, releaseLast = append(feeds, ctx), release
		}
	}
	first, releasePreempted := acquireAll("first")
	require.Len(t, first, maxFeedCount)
	second, release := acquireAll("second")
	require.Len(t, second, maxFeedCount/2)
	require.NoError(t, first[maxFeedCount/2-1].Err())
	require.ErrorIs(t, context.Cause(first[maxFeedCount/2]), errFeedPreempted)

	releasePreempted()
	release()
	first, _ = acquireAll("first")
	require.Len(t, first, 1)
}

var largeFeedPage = []client.FeedEvent{{
	Kind: client.FeedChange, Change: client.Change{Writes: []client.FeedWrite{{Key: []byte("key"), Value: make([]byte, 256<<10)}}},
}}

// endlessFeedService passes the error that ends a feed to results.
type endlessFeedService struct {
	twinkvv1.UnimplementedKVServer
	results chan error
}

func (s *endlessFeedService) ReadFeed(_ *twinkvv1.ReadFeedRequest, stream feedStream) (err error) {
	for err == nil {
		err = sendFeedPage(stream, largeFeedPage)
	}
	s.results <- err
	return err
}

func TestOnlyStalledGRPCFeedEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &frontend{memory: NewBudget(), logger: slog.New(slog.DiscardHandler), maxStreamCount: maxCallCountPerConnection}
		server, service, listener := node.newGRPCServer(), &endlessFeedService{results: make(chan error, 1)}, bufconn.Listen(1<<20)
		twinkvv1.RegisterKVServer(server, service)
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		connection, err := grpc.NewClient("passthrough:node", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		require.NoError(t, err)
		defer connection.Close()
		stream, err := twinkvv1.NewKVClient(connection).ReadFeed(t.Context(), &twinkvv1.ReadFeedRequest{})
		require.NoError(t, err)
		for range 5 {
			time.Sleep(writeTimeout / 2)
			_, err := stream.Recv()
			require.NoError(t, err)
		}
		require.Empty(t, service.results)
		time.Sleep(writeTimeout + time.Second)
		require.Len(t, service.results, 1)
		require.Positive(t, node.memory.GetUsedSize(), "the library still has the unread page")
	})
}

// Only the kernel knows whether a consumer reads, so this takes real time.
func TestOnlyStalledHTTPFeedEnds(t *testing.T) {
	t.Parallel()
	listener, err := listenTCP("http_address", "127.0.0.1:0", connlimit.New(10))
	require.NoError(t, err)
	endedPaths := make(chan string, 2)
	server := newHTTPServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for output := (&feedResponse{writer: writer, controller: http.NewResponseController(writer)}); output.writePage(largeFeedPage) == nil; {
		}
		endedPaths <- request.URL.Path
	}), slog.New(slog.DiscardHandler), nil)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	openFeed := func(path string) net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", path)
		require.NoError(t, err)
		return connection
	}
	openFeed("/stalled")
	slow := openFeed("/slow")
	for start := time.Now(); len(endedPaths) == 0 || time.Since(start) < transferTimeout*3/2; time.Sleep(100 * time.Millisecond) {
		_, err := io.CopyN(io.Discard, slow, 8<<10)
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Minute)
	}
	require.Equal(t, "/stalled", <-endedPaths)
	require.Empty(t, endedPaths)
}

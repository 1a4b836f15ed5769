package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

func TestNodeScanOmitsValueAboveMaxSize(t *testing.T) {
	f := newFixture(t)
	connection, reader := f.connect(testClusterID)
	item := command.Item{Key: []byte("key"), Value: make([]byte, 2000), Version: 1}
	for allowsPlaceholders, expected := range map[bool]command.Item{false: item, true: command.MakePlaceholder(item.Key, len(item.Value))} {
		scope := &command.ScanScope{Shards: []base.ShardID{0}, MaxSize: 1000, AllowsPlaceholders: allowsPlaceholders}
		f.send(connection, appendClientRequest(nil, &command.Request{Tag: 1, Query: command.Query{Kind: command.QueryScan, Limit: 5, Scope: scope}}))
		request := <-f.requests
		request.Responder.Respond(request.Tag, &command.Response{Generation: 1, Page: command.Page{Items: []command.Item{item}}})
		_, response := f.receive(reader)
		require.Equal(t, []command.Item{expected}, response.Page.Items)
		require.Equal(t, item.GetSize(), expected.GetSize())
	}
}

package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/command"
)

// A node of cluster version 3 removes only these two bits before it compares a scan's tag with that of a cancellation.
func TestNodeScanTagIsCancelableAtVersion3(t *testing.T) {
	client := NewClient()
	client.SendRequest(&command.Request{Tag: 7, Query: command.Query{Kind: command.QueryScan, Scope: &command.ScanScope{Shards: []base.ShardID{0}}}})
	scanTag, scanSize := decodeHeader(client.writer.buffer).tag, len(client.writer.buffer)
	require.NotZero(t, scanTag&stallTagBit, "the scan does not ask for max_write_stall")

	client.SendRequest(&command.Request{Tag: 8, Query: command.MakeScanCancellation(7)})
	frame := client.writer.buffer[scanSize:]
	cancellation, err := decodeRequest(decodeHeader(frame), frame[headerSize:])
	require.NoError(t, err)
	canceledTag, _ := cancellation.Query.GetCanceledTag()
	require.Equal(t, scanTag&^(expiryTagBit|deferralTagBit), canceledTag)
}

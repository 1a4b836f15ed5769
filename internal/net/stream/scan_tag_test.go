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
	require.EqualValues(t, 7, decodeHeader(client.writer.buffer).tag&^(expiryTagBit|deferralTagBit))
}

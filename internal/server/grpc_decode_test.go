package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

func TestDecodedRequestStaysChargedUntilItsCallEnds(t *testing.T) {
	encoded, err := proto.Marshal(&twinkvv1.Transaction{Writes: []*twinkvv1.Write{{Value: make([]byte, 1<<20)}}})
	require.NoError(t, err)
	memory := semaphore.NewWeighted(3 << 19)
	running := &reservation{memory: memory}
	require.NoError(t, decodeRequest(encoded, &twinkvv1.Transaction{}, running))
	err = decodeRequest(encoded, &twinkvv1.Transaction{}, &reservation{memory: memory})
	require.Equal(t, client.CodeOverloaded, client.GetCode(err))
	running.releaseAll()
	require.NoError(t, decodeRequest(encoded, &twinkvv1.Transaction{}, &reservation{memory: memory}))
}

package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
)

func TestDecodedRequestStaysChargedUntilItsCallEnds(t *testing.T) {
	encoded, err := proto.Marshal(&twinkvv1.Transaction{Writes: []*twinkvv1.Write{{Value: make([]byte, 1<<20)}}})
	require.NoError(t, err)
	memory := membudget.New(3 << 19)
	running := newReservation(memory)
	require.NoError(t, decodeRequest(encoded, &twinkvv1.Transaction{}, running))
	err = decodeRequest(encoded, &twinkvv1.Transaction{}, newReservation(memory))
	require.Equal(t, client.CodeOverloaded, client.GetCode(err))
	running.ReleaseAll()
	require.NoError(t, decodeRequest(encoded, &twinkvv1.Transaction{}, newReservation(memory)))
}

package server

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/core/membudget"
)

func TestChunkedBodyIsChargedByItsSize(t *testing.T) {
	const memorySize = client.MaxValueSize / 2
	readChunkedBody := func(size int) ([]byte, error) {
		request := &http.Request{ContentLength: -1, Body: io.NopCloser(bytes.NewReader(make([]byte, size)))}
		chunked := &exchange{request: request, memory: newReservation(membudget.New(memorySize))}
		return chunked.readBody("value size", client.MaxValueSize)
	}
	body, err := readChunkedBody(memorySize)
	require.NoError(t, err)
	require.Len(t, body, memorySize)
	_, err = readChunkedBody(memorySize + 1)
	require.Equal(t, client.CodeOverloaded, classifyError(err).Code)
}

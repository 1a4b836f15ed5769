package bulk

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/server/servertest"
)

func TestCanceledImportStopsWaitingForInput(t *testing.T) {
	target := servertest.Start(t).Connect(client.Options{})
	input, writer := io.Pipe()
	defer writer.Close()
	defer time.AfterFunc(20*time.Second, func() { _ = writer.Close() }).Stop()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Import(ctx, target, input, Options{})
	require.ErrorIs(t, err, context.Canceled)
}

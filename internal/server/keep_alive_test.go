package server

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/net/inputage"
)

// The short maximum age stands for a request that has run for the difference.
func TestResponseClosesConnectionThatExpiresBeforeIdleTimeout(t *testing.T) {
	t.Parallel()
	node := &frontend{clients: &deadlineRecorder{}}
	server := newHTTPServer(route{http.MethodGet: node.forwardTo(func(e *exchange) error {
		if e.request.URL.Path == "/failure" {
			return errors.New("injected failure")
		}
		writeBody(e.writer, http.StatusOK, "text/plain", nil)
		return nil
	})}, slog.New(slog.DiscardHandler), nil)
	defer server.Close()
	for maxAge, isCloseExpected := range map[time.Duration]bool{inputage.MaxAge: false, idleTimeout: true} {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		go func() { _ = server.Serve(socketListener{listener, maxAge}) }()
		for _, path := range []string{"/success", "/failure"} {
			response, err := http.Get("http://" + listener.Addr().String() + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, isCloseExpected, response.Close, "maxAge=%s path=%s", maxAge, path)
		}
	}
}

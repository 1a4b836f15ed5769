package offsite

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/ops/backup"
	"github.com/puvela/twinkv/internal/ops/filestore"
)

// The server executes each request twice, and the first response is lost.
func TestLostResponsesFailNoOperation(t *testing.T) {
	var seenRequests sync.Map
	startObjectServer(t).setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if _, isRepetition := seenRequests.LoadOrStore(request.Method+request.RequestURI, true); !isRepetition {
			next.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		next.ServeHTTP(writer, request)
	})
	directory, err := filestore.OpenForWriting(t.Context(), bucketPath+"/lossy")
	require.NoError(t, err)
	require.NoError(t, directory.ClaimDirectory("marker"))
	require.ErrorContains(t, directory.ClaimDirectory("marker"), "already exists")
	for name, size := range map[string]int{"one-request": 100, "one-part": 8 << 20, "three-parts": 17 << 20} {
		content := make([]byte, size)
		_, _ = rand.Read(content)
		require.NoError(t, directory.WriteFile(name, bytes.NewReader(content)))
		stored, err := filestore.ReadFile(directory, name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, stored), "name=%s", name)
	}
	require.NoError(t, directory.RemoveFiles("marker", "one-part"))
	names, err := directory.ListFiles()
	require.NoError(t, err)
	require.Equal(t, []string{"one-request", "three-parts"}, names)
}

func TestBucketThatRefusesDeletesTakesBackups(t *testing.T) {
	server, f := startObjectServer(t), startFixture(t)
	server.setInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodDelete || request.URL.Query().Has("delete") {
			writer.WriteHeader(http.StatusForbidden)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	const root = bucketPath + "/immutable"
	for _, prefix := range []string{"a/", "b/"} {
		f.writeKeys(prefix, 10, 10)
		f.RunCommand("backup", "run", root)
	}
	require.Equal(t, []backup.State{backup.StateComplete, backup.StateComplete}, f.listStates(root))
}

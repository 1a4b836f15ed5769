package offsite

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

const (
	bucketName = "backups"
	bucketPath = "s3://" + bucketName
	accessKey  = "test-access"
	secretKey  = "test-secret"
)

// objectServer is a SeaweedFS on loopback, behind a proxy that can inject faults.
type objectServer struct {
	*minio.Client
	// interceptRequest, unless it is nil, handles each request of a command.
	interceptRequest atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]
}

// startObjectServer also sets the variables with which commands reach it.
func startObjectServer(t *testing.T) *objectServer {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","List","Write"]}]}`,
		accessKey, secretKey), 0o600))
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=64", "-volume.max=64", "-volume.minFreeSpace=0", "-master.telemetry=false",
	}
	portFlags := strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc")
	addresses, releaseAddresses, err := devcluster.ReserveAddresses(len(portFlags))
	t.Cleanup(releaseAddresses)
	require.NoError(t, err)
	for index, name := range portFlags {
		arguments = append(arguments, fmt.Sprintf("-%s=%d", name, addresses[index].Port()))
	}
	address := addresses[0].String()
	var output bytes.Buffer
	process := exec.CommandContext(t.Context(), devtest.FindProgram(t, "weed"), arguments...)
	process.Dir, process.SysProcAttr = directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	process.Stderr = &output
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		if err := process.Wait(); t.Failed() {
			t.Logf("SeaweedFS ended with %v, and its log with:\n%s", err, output.Bytes()[max(output.Len()-4<<10, 0):])
		}
	})

	connected, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_ = connected.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{})
		_, err := connected.PutObject(t.Context(), bucketName, "probe", strings.NewReader("1"), 1, minio.PutObjectOptions{})
		assert.NoError(collector, err)
	}, 2*time.Minute, 200*time.Millisecond)

	s, forward := &objectServer{Client: connected}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forward.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := s.interceptRequest.Load(); intercept != nil {
			(*intercept)(writer, request, forward)
		} else {
			forward.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": proxy.URL, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_REGION": "",
	} {
		t.Setenv(name, value)
	}
	return s
}

func (s *objectServer) setInterceptor(intercept func(http.ResponseWriter, *http.Request, http.Handler)) {
	s.interceptRequest.Store(&intercept)
}

func (s *objectServer) readObject(t *testing.T, name string) []byte {
	object, err := s.GetObject(t.Context(), bucketName, name, minio.GetObjectOptions{})
	require.NoError(t, err)
	defer object.Close()
	content, err := io.ReadAll(object)
	require.NoError(t, err)
	return content
}

func (s *objectServer) writeObject(t *testing.T, name string, content []byte) {
	_, err := s.PutObject(t.Context(), bucketName, name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	require.NoError(t, err)
}

func (s *objectServer) listObjects(t *testing.T, prefix string) (names []string) {
	for object := range s.ListObjectsIter(t.Context(), bucketName, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		require.NoError(t, object.Err)
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, object.Key)
		}
	}
	return names
}

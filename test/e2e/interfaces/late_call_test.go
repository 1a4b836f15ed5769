package interfaces_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/link"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/test/e2e"
)

// The HTTP call waits in the proxy's accept queue, and the gRPC call in an established connection.
func TestPausedProxyAppliesNoRejectedWriteAfterPromotion(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 4})
	proxy := f.StartProxy()
	grpcConnection, err := rpc.Endpoints{}.Dial(proxy.GRPCAddress)
	require.NoError(t, err)
	defer grpcConnection.Close()
	require.NoError(t, getError(twinkvv1.NewKVClient(grpcConnection).Get(f.Context, &twinkvv1.GetRequest{Key: []byte("grpc")})))
	require.NoError(t, proxy.Process.Signal(syscall.SIGSTOP))
	// On a busy machine, the other threads run until the one that takes the signal is scheduled.
	require.NoError(t, unix.Waitid(unix.P_PID, proxy.Process.Pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WNOWAIT, nil))
	resumeProxy := func() { require.NoError(t, proxy.Process.Signal(syscall.SIGCONT)) }
	defer resumeProxy()
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))

	grpcCall, err := grpcConnection.NewStream(f.Context, &grpc.StreamDesc{}, twinkvv1.KV_Put_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, grpcCall.SendMsg(&twinkvv1.PutRequest{Key: []byte("grpc"), IfAbsent: true, RequestId: []byte("grpc")}))
	httpConnection, err := net.Dial("tcp", proxy.HTTPAddress)
	require.NoError(t, err)
	defer httpConnection.Close()
	_, err = io.WriteString(httpConnection, "PUT /v1/kv/http HTTP/1.1\r\nHost: localhost\r\nIf-None-Match: *\r\nIdempotency-Key: http\r\n\r\n")
	require.NoError(t, err)

	f.WaitForMode("async")
	for _, key := range []string{"grpc", "http"} {
		f.RunCommand("put", key, "other")
		insert := []string{"put", key, "", "--if-absent", "--request-id", key}
		f.RequireRefusal(6, "condition_failed (outcome-unknown", insert...)
		// Only a final rejection obliges the resumed proxy.
		token := regexp.MustCompile(`recovery_token=(\d+)`).FindStringSubmatch(f.TryCommand(insert...).Stderr)
		require.NotNil(t, token)
		f.RequireRefusal(5, "condition_failed (not-applied)", append(insert, "--if-recovery-token", token[1])...)
	}
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")
	resumeProxy()

	const cause = "before a promotion"
	require.ErrorContains(t, grpcCall.RecvMsg(&twinkvv1.WriteResponse{}), cause)
	response, err := http.ReadResponse(bufio.NewReader(httpConnection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), cause)
	for _, key := range []string{"grpc", "http"} {
		insert := client.NewPut([]byte(key), nil, client.IfAbsent(), client.WithRequestID([]byte("new-"+key)))
		require.NoError(t, getError(httpDriver{"http://" + proxy.HTTPAddress}.Commit(f.Context, insert)))
	}
}

func TestRejectionWithoutTokenIsFinalUnlessPromotionCanDropIt(t *testing.T) {
	t.Parallel()
	f := e2e.Start(t, devcluster.Options{ShardCount: 4})
	driver := httpDriver{"http://" + f.StartProxy().HTTPAddress}
	insertKey := func(key string) error {
		return getError(driver.Commit(f.Context, client.NewPut([]byte(key), nil, client.IfAbsent(), client.WithRequestID([]byte(key)))))
	}
	requireRejection := func(key string, expected client.Outcome) {
		f.RunCommand("put", key, "other")
		require.NoError(t, getError(driver.Get(f.Context, []byte(key)))) // The proxy then knows the leader.
		var rejection *client.Error
		require.ErrorAs(t, insertKey(key), &rejection)
		require.Equal(t, []any{client.CodeConditionFailed, expected}, []any{rejection.Code, rejection.Outcome})
	}
	requireRejection("sync", client.OutcomeNotApplied)
	require.NoError(t, f.Cluster.CutLink(f.Context, link.Cut{}))
	f.WaitForMode("async")
	requireRejection("async", client.OutcomeUnknown)
	require.NoError(t, f.Cluster.KillProcesses(f.Context, devcluster.SiteEast))
	f.RunCommand("dr", "fence", "--confirm-primary-fenced", devcluster.ClusterName, "--no-evidence")
	f.RunCommand("dr", "promote")

	driver = httpDriver{"http://" + f.StartProxy().HTTPAddress}
	require.NoError(t, insertKey("async"), "the delayed first call")
	f.RunCommand("put", "promoted", "other")
	require.EventuallyWithT(t, func(t *assert.CollectT) { // The shard's members must confirm its term first.
		assert.ErrorContains(t, insertKey("promoted"), "condition_failed (not-applied)")
	}, time.Minute, 100*time.Millisecond)
}

package security

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/net/rpc"
	"github.com/puvela/twinkv/test/e2e"
)

func TestRefusedWritesOfEveryInterfaceAreLogged(t *testing.T) {
	f := e2e.Start(t, devcluster.Options{TLS: true, ControllersPerSite: 1})
	file := f.LoadConfig()
	reader, node, key := createCallers(t, file)["read"], file.FindNode("east-1"), []byte("key")

	require.ErrorContains(t, callHTTP(t.Context(), reader, http.MethodPost, node.Addresses.HTTP+"/v1/batch", `{"operations":[{"delete":{"key":"key"}}]}`), "forbidden")
	connection, err := rpc.Endpoints{TLS: reader}.Dial(node.Addresses.GRPC)
	require.NoError(t, err)
	defer connection.Close()
	_, err = twinkvv1.NewKVClient(connection).Batch(t.Context(), &twinkvv1.BatchRequest{
		Operations: []*twinkvv1.Operation{{Kind: &twinkvv1.Operation_Delete{Delete: &twinkvv1.DeleteRequest{Key: key}}}},
	})
	require.ErrorContains(t, err, "forbidden")
	connected, err := client.Connect(t.Context(), client.Options{Endpoints: file.GetEndpoints(), GetTLSConfig: reader})
	require.NoError(t, err)
	defer connected.Close()
	_, err = connected.Delete(t.Context(), key)
	require.Equal(t, client.CodeForbidden, client.GetCode(err))

	var logs string
	for _, member := range file.Nodes {
		logs += f.Cluster.ReadLogTail(member.Name, 10_000)
	}
	for _, method := range []string{http.MethodPost, twinkvv1.KV_Batch_FullMethodName, "stream write"} {
		require.Regexp(t, `"refused a request".*"method":"`+method+`".*test-read`, logs)
	}
}

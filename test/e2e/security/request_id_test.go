package security

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitedCertificateCannotUseUpForeignRequestID(t *testing.T) {
	f := startPrivilegeFixture(t)
	f.RunWithClusterFile("cert", "issue", "neighbor", "--role=write", "--prefix", foreignPrefix)
	sendTransaction := func(identity, document string) string {
		return f.sendRequest(f.loadSource(identity), f.node.Addresses.HTTP, "POST /v1/txn", document)
	}
	sendAddition := func(identity, key, requestID string) string {
		return sendTransaction(identity, fmt.Sprintf(`{"request_id":%q,"writes":[{"key":%q,"add":1}]}`, requestID, key))
	}
	for _, requestID := range []string{foreignPrefix + "payment-1", "payment-1", "SETTLEMENTBATCHES1", "00000000-0000-0000-0000-000000000001"} {
		require.Regexp(t, "^403 .*must be a random UUID, or start with", sendAddition("limited", ownPrefix+"sum", requestID))
		f.RequireRefusal(1, "forbidden", "put", ownKey, "v", "--identity=limited", "--request-id", requestID)
	}
	require.Regexp(t, `^200 .*"counters":\[1\]`, sendAddition("neighbor", foreignPrefix+"sum", foreignPrefix+"payment-1"))

	for index, requestID := range []string{ownPrefix + "payment-1", "3f2b8c1e-7a54-4d0b-9c6e-5b1a2d8e4f70"} {
		for _, identity := range []string{"limited", "operator"} { // The second is a retry.
			require.Contains(t, sendAddition(identity, ownPrefix+"sum", requestID), fmt.Sprintf(`"counters":[%d]`, index+1))
		}
	}

	failingDocument := `{"conditions":[{"key":"` + ownKey + `","absent":true}],"writes":[{"key":"` + ownKey + `","value":"v"}]}`
	getGeneratedID := func(identity string) string {
		var failure struct {
			RequestID string `json:"request_id"`
		}
		require.NoError(t, json.Unmarshal([]byte(strings.TrimPrefix(sendTransaction(identity, failingDocument), "412 ")), &failure))
		return failure.RequestID
	}
	ownID := getGeneratedID("limited")
	require.NotEqual(t, getGeneratedID("operator")[:10], ownID[:10])
	require.Contains(t, sendTransaction("limited", `{"request_id":"`+ownID+`",`+failingDocument[1:]), "condition_failed")

	path := filepath.Join(t.TempDir(), "keys.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"other/imported","value":"v"}`+"\n"), 0o600))
	f.RunCommand("import", path, "--identity=limited")
}

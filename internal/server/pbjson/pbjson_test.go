package pbjson

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
)

func TestNumbersAndZeroValuesArePrinted(t *testing.T) {
	output, err := json.Marshal(WrapList([]*twinkvv1.ModeChange{
		{Time: timestamppb.New(time.Unix(86400, 5e8)), StateId: 1<<63 + 1, Cause: `"x"`}, {},
	}))
	require.NoError(t, err)
	expected := `[{"time":"1970-01-02T00:00:00.5Z","state_id":9223372036854775809,"mode":"","cause":"\"x\""},` +
		`{"time":null,"state_id":0,"mode":"","cause":""}]`
	require.Equal(t, []byte(expected), output)

	output, err = json.Marshal(Wrap(&twinkvv1.GetHistoryResponse{}))
	require.NoError(t, err)
	require.JSONEq(t, `{"events":[],"stale":false,"has_only_client_requests":false}`, string(output))
}

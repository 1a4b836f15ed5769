package chaos

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/base"
)

func TestLaterStatesCountAsMissing(t *testing.T) {
	for flag, expected := range map[string][]base.StateID{"false": {2}, "true": {2, 6, 7}} {
		var report promotionReport
		require.NoError(t, json.Unmarshal([]byte(`{"possibly_missing_state_ids": [2], "highest_acked_state_id": 5,
			"state_id": 8, "later_states_possibly_missing": `+flag+`}`), &report))
		require.Equal(t, expected, report.listMissingStateIDs())
	}
}

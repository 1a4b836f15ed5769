package base

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSnapshotTokenDetectsEveryChangedCharacter(t *testing.T) {
	snapshot := Snapshot{Cluster: 0x1234567890abcdef, Generation: 2, Epoch: 86_400, UnixMilli: 1_800_000_000_123}
	token := snapshot.String()
	parsed, err := ParseSnapshot(token)
	require.NoError(t, err)
	require.Equal(t, snapshot, parsed)
	for index := range token {
		_, err = ParseSnapshot(token[:index])
		require.ErrorIs(t, err, ErrInvalidToken)
		for _, character := range "0123456789abcdefghijklmnopqrstuvw-" {
			if changed := token[:index] + string(character) + token[index+1:]; changed != token {
				_, err = ParseSnapshot(changed)
				require.ErrorIs(t, err, ErrInvalidToken, changed)
			}
		}
	}
}

func FuzzParseSnapshot(f *testing.F) {
	f.Add(Snapshot{Cluster: 1, Generation: 1, Epoch: 1, UnixMilli: 1}.String())
	f.Fuzz(func(t *testing.T, token string) {
		if snapshot, err := ParseSnapshot(token); err == nil {
			require.Equal(t, token, snapshot.String())
		}
	})
}

package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/net/router"
)

func TestSnapshotInOneSiteIsSecondaryUnavailable(t *testing.T) {
	require.Equal(t, CodeSecondaryUnavailable, wrapError(fmt.Errorf("%w: %w", router.ErrUnavailable, router.ErrSnapshotInOneSite)).Code)
}

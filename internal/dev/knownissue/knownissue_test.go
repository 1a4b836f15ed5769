package knownissue

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type recordedTest struct{ failureRecorder }

func (*recordedTest) Helper()             {}
func (*recordedTest) Logf(string, ...any) {}

func TestExpectFailureFailsOnceThePromiseHolds(t *testing.T) {
	var test recordedTest
	ExpectFailure(&test, func(t assert.TestingT) { assert.Positive(t, 0) })
	require.Empty(t, test.messages)
	ExpectFailure(&test, func(t assert.TestingT) { assert.Positive(t, 1) })
	require.Len(t, test.messages, 1)
}

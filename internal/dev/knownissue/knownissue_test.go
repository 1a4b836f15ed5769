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
	ExpectFailure(&test, func(t assert.TestingT) { assert.NoError(t, assert.AnError) })
	require.Empty(t, test.messages)
	ExpectFailure(&test, func(t assert.TestingT) { assert.Empty(t, test.messages) })
	require.Len(t, test.messages, 1)
}

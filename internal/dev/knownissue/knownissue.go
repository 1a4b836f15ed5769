// Package knownissue marks the tests of open bugs as expected to fail.
//
// Such a test is named TestKnownIssue..., and the README's known issues name it; test/docs checks that. It builds its
// scenario with ordinary assertions, so a broken setup fails it, and passes only the broken promise to ExpectFailure.
// A test named TestLimit... does the same for a case of docs/using/guarantees.md that no implementation could decide.
package knownissue

import (
	"fmt"

	"github.com/stretchr/testify/assert"
)

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	assert.TestingT
	Helper()
	Logf(format string, arguments ...any)
}

// ExpectFailure runs checkPromise, which asserts the right behavior with package assert. The test fails unless one of
// those assertions does.
func ExpectFailure(test Reporter, checkPromise func(t assert.TestingT)) {
	test.Helper()
	var recorder failureRecorder
	checkPromise(&recorder)
	if len(recorder.messages) == 0 {
		test.Errorf("the known issue did not occur: make this an ordinary test, and remove its entry from README.md or guarantees.md")
		return
	}
	test.Logf("expected failure: %s", recorder.messages[0])
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRestoreFollowsExpiryOfHistory(t *testing.T) {
	assert.Equal(t, 2, runChild(t, 1, "-script=short-history-restore").Counts["restore with a short history"])
}

// restoreWithShortHistory overwrites a shard whose request IDs are older than its history.
func (s *scenario) restoreWithShortHistory() {
	requireCommand := func(arguments ...string) { s.requireSuccess(s.runCommand(arguments...), nil) }
	requireCommand("settings", "set", "--history-retention=3s")
	requireCommand("put", "pending/{a}", "1")
	requireCommand("backup", "first")
	for range 2 {
		for range 8 {
			s.RunFor(10 * time.Second)
			requireCommand("put", "pending/{a}", "2")
		}
		requireCommand("restore", "first", "--prefix=pending/", overwriteFlag)
		s.counts["restore with a short history"]++
	}
	requireCommand("delete", "pending/{a}")
}

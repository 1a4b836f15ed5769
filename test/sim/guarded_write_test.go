package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/node/partition"
)

// Neither delete is applied when the leader reads its history.
func TestGuardSeesDeletesThatAreOnlyAppended(t *testing.T) {
	runReconcileTest(t, Options{}, func(s *reconciledShard) {
		before, during, other := string(s.makeKey("before")), string(s.makeKey("during")), string(s.makeKey("other"))
		isChecked := false
		guard := &partition.ChangeGuard{
			IsChanged: map[string]bool{before: false, during: false, other: false}, IsDeleted: map[string]bool{},
			FirstEpoch: s.CreateSnapshot(time.Minute).Epoch, NeedsOnlyDeletes: true,
			AdmitWrite: func(code command.Code) bool {
				isChecked = code == command.CodeOK
				return false
			},
		}
		leader := s.FindLeader(0)
		submitDelete := func(key string) {
			encoded := command.AppendCommand(nil, &command.Command{Writes: []command.Write{{Key: []byte(key), Delete: true}}})
			leader.GetNode().SubmitRequests(command.Request{Command: encoded, Responder: ignoringResponder{}})
		}
		leader.Call(func() {
			submitDelete(before)
			leader.GetNode().SubmitGuarded(guard, command.Request{})
			submitDelete(during)
		})
		s.WaitUntil("the guard", time.Second, func() bool { return isChecked })
		require.Equal(t, map[string]bool{before: true, during: true}, guard.IsDeleted)
	})
}

package losses

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
)

// ErrRemovalUnapplied refuses an acceptance after which the shards would delete removed writes that no apply has processed.
var ErrRemovalUnapplied = errors.New("the removed writes are not applied")

// AcceptLoss closes the entry with request.Id, or every open one if that is empty. accepted describes them as they were before.
func (l Ledger) AcceptLoss(request *twinkvv1.AcceptLossRequest, acceptance *twinkvv1.LossAcceptance) (next Ledger, accepted []*twinkvv1.MissingWrites, err error) {
	id := request.Id
	isSelected := func(entry *lossespb.Entry) bool { return id == "" || id == formatID(entry) }
	if id != "" && !slices.ContainsFunc(l.entries, isSelected) {
		return l, nil, fmt.Errorf("id=%.64q names no recovery; `twinkv status` lists them", id)
	}
	next = l
	for _, entry := range l.entries {
		if isSelected(entry) && computeState(entry).IsOpen() {
			if isRemovalUnapplied(entry) && !request.DiscardRemovedWrites {
				return l, nil, fmt.Errorf("%s: %w, and the shards would delete their copy; nothing is accepted. "+
					"Put them back with `twinkv dr reconcile apply %s`; if that file is lost, `twinkv dr reconcile removed --generation %d` exports them again. "+
					"To give them up too, pass --discard-removed-writes", formatID(entry), ErrRemovalUnapplied, entry.Removed.ExportPath, entry.Generation)
			}
			accepted = append(accepted, describeEntry(entry))
			entry = proto.CloneOf(entry)
			entry.Acceptance = acceptance
			next = next.putEntry(entry)
		}
	}
	return next, accepted, nil
}

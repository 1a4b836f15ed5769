package losses

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/internal/controller/losses/lossespb"
)

// AcceptLoss closes the entry with id, or every open one if id is empty. accepted describes them as they were before.
func (l Ledger) AcceptLoss(id string, acceptance *twinkvv1.LossAcceptance) (next Ledger, accepted []*twinkvv1.MissingWrites, err error) {
	isSelected := func(entry *lossespb.Entry) bool { return id == "" || id == formatID(entry) }
	if id != "" && !slices.ContainsFunc(l.entries, isSelected) {
		return l, nil, fmt.Errorf("id=%.64q names no recovery; `twinkv status` lists them", id)
	}
	next = l
	for _, entry := range l.entries {
		if isSelected(entry) && computeState(entry).IsOpen() {
			accepted = append(accepted, describeEntry(entry))
			entry = proto.CloneOf(entry)
			entry.Acceptance = acceptance
			next = next.putEntry(entry)
		}
	}
	return next, accepted, nil
}

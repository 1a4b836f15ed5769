package reconcile

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/core/version"
)

// ErrExpiredWritesUnknown refuses transactions that could replace a client's write whose key has expired since.
var ErrExpiredWritesUnknown = errors.New("writes are not held, and after a restore that raised the versions, " +
	"cluster version 3 does not record which keys were written with a ttl and have expired")

// checkExpiredWrites changes nothing. It is for version.V3, whose shards derive the generation of an expired value from its version.
func (w *applyWindow) checkExpiredWrites(transactions TransactionSequence) error {
	isRaised, err := w.reapplier.FetchHasRaisedVersions()
	if err != nil {
		return err
	}
	return visitWholeTransactions(transactions, func(next *Transaction) error {
		// The export also shows the raise of a shard whose nodes have not answered.
		generationEnd := base.Version(cmp.Or(next.Generation, w.lastGeneration)) * base.VersionsPerGeneration
		w.lacksExpiredWrites = w.lacksExpiredWrites || isRaised || next.Version >= generationEnd && !next.FollowsRestore
		if !w.lacksExpiredWrites {
			return nil
		}
		if isHeld, err := w.isHeldSincePromotion(next); isHeld || err != nil {
			return err
		}
		return fmt.Errorf("%w; nothing is applied: %s. %s", ErrExpiredWritesUnknown, version.UpgradeAdvice, upgradePrerequisite)
	})
}

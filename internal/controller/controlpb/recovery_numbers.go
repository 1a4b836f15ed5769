package controlpb

import "slices"

// ListServedNumbers returns, for each shard, the recovery number of its last forced recovery or finished import, or zero.
// The result is empty before the first of either.
func (s *PromotionState) ListServedNumbers() []uint32 {
	numbers := slices.Clone(s.GetImportRecoveryNumbers())
	for _, shard := range s.GetUnimportedShards() {
		numbers[shard] = 0
		if len(s.PreviousRecoveryNumbers) > 0 {
			numbers[shard] = s.PreviousRecoveryNumbers[shard]
		}
	}
	return numbers
}

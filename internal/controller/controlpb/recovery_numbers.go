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

// GetRecoveryNumber returns how often the controllers have been recovered in the generation of s, which may be nil.
func (s *ClusterState) GetRecoveryNumber() uint32 { return uint32(s.GetCopyVersion() >> 32) }

// ListRetiredStores returns each node's last store whose retirement is confirmed.
func (s *ClusterState) ListRetiredStores() (stores []uint32) {
	for _, record := range s.GetNodes() {
		if record.ConfirmedRetiredStore != 0 {
			stores = append(stores, record.ConfirmedRetiredStore)
		}
	}
	return stores
}

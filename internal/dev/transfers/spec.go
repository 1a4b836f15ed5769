package transfers

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puvela/twinkv/client"
)

// RecordTag selects the tag of a transfer's record. The record is the first write, so its shard is the home.
type RecordTag string

// The first two make a transfer span two tags, and the last one three.
const (
	RecordTagPayee RecordTag = "payee"
	RecordTagPayer RecordTag = "payer"
	RecordTagOwn   RecordTag = "own"
)

const (
	maxAccountCount = 1_000_000
	// maxSettledAccountCount leaves one write for the record.
	maxSettledAccountCount = client.MaxOperationCount - 1
)

// Spec is the table [transfers] of a workload file.
type Spec struct {
	AccountCount int `toml:"account_count"`
	// HotShare is the share of the debits that account 0 has. Zero selects all accounts uniformly.
	HotShare  float64   `toml:"hot_share"`
	RecordTag RecordTag `toml:"record_tag"`
	// SettledAccountCount, unless zero, is the number of accounts in a periodic settlement. It may exceed AccountCount.
	SettledAccountCount            int    `toml:"settled_account_count"`
	SettlementIntervalMilliseconds uint32 `toml:"settlement_interval_ms"`
}

// MakeDefaultSpec returns the values of the fields that a workload file omits.
func MakeDefaultSpec() Spec {
	return Spec{AccountCount: 700, HotShare: 0.45, RecordTag: RecordTagPayee, SettlementIntervalMilliseconds: 2000}
}

// Validate reports every invalid field.
func (s *Spec) Validate() error {
	var problems []error
	check := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf("transfers."+format, arguments...))
		}
	}
	check(s.AccountCount >= 2 && s.AccountCount <= maxAccountCount, "account_count=%d: must be from 2 to %d", s.AccountCount, maxAccountCount)
	check(s.HotShare >= 0 && s.HotShare <= 1, "hot_share=%g: must be from 0 to 1", s.HotShare)
	check(slices.Contains([]RecordTag{RecordTagPayee, RecordTagPayer, RecordTagOwn}, s.RecordTag), "record_tag=%q: must be payee, payer or own", s.RecordTag)
	check(s.SettledAccountCount == 0 || s.SettledAccountCount >= 2 && s.SettledAccountCount <= maxSettledAccountCount,
		"settled_account_count=%d: must be from 2 to %d, or 0", s.SettledAccountCount, maxSettledAccountCount)
	check(s.SettlementIntervalMilliseconds > 0, "settlement_interval_ms=0: must be at least 1")
	return errors.Join(problems...)
}

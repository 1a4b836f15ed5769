package workload

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/dev/history"
	"github.com/puvela/twinkv/internal/dev/transfers"
)

// Kind is the type of a generated operation.
type Kind string

// The kinds.
const (
	KindGet         Kind = "get"
	KindPut         Kind = "put"
	KindDelete      Kind = "delete"
	KindPutIfAbsent Kind = "put-if-absent"
	// KindCompareAndSwap is a put on the condition of the version that the run saw last.
	KindCompareAndSwap Kind = "compare-and-swap"
	// KindTransaction writes an account's debit and credit keys and creates an outbox record.
	KindTransaction Kind = "transaction"
	// KindAdd debits a counter unless that takes it below zero, and sometimes credits it.
	KindAdd Kind = "add"
	// KindTransfer moves an amount between two of KeysPositions, and creates a record.
	KindTransfer Kind = "transfer"
)

// KeySet selects the keys of an operation.
type KeySet string

const (
	// KeysPayments are sequential IDs: a put takes the next, a delete the oldest and a get a random one.
	KeysPayments KeySet = "payments"
	// KeysAccounts follow a Zipf distribution.
	KeysAccounts KeySet = "accounts"
	// KeysHot is a single key.
	KeysHot KeySet = "hot-key"
	// KeysShards are one key in each shard, taken in turn.
	KeysShards KeySet = "shards"
	// KeysRecords are random IDs: a put takes a new one, and a get any existing one. A compare-and-swap updates the
	// oldest record that a put-if-absent created at least Spec.UpdateDelayMilliseconds ago, or else creates one.
	// A delete takes the oldest record if more than Spec.RetainedRecordCount exist, and else acts as a compare-and-swap.
	// In a workload with such deletes, a compare-and-swap also deletes an excess record before it would create one.
	KeysRecords KeySet = "records"
	// KeysBalance is a single counter.
	KeysBalance KeySet = "balance"
	// KeysPositions are the counters of Spec.Transfers, each with its own tag.
	KeysPositions KeySet = "positions"
)

var (
	allKeySets    = []KeySet{KeysPayments, KeysAccounts, KeysHot, KeysShards, KeysRecords}
	keySetsByKind = map[Kind][]KeySet{
		KindGet: append(slices.Clone(allKeySets), KeysBalance), KindAdd: {KeysBalance}, KindTransfer: {KeysPositions},
		KindPut: allKeySets, KindPutIfAbsent: allKeySets, KindDelete: allKeySets,
		KindCompareAndSwap: {KeysAccounts, KeysRecords}, KindTransaction: {KeysAccounts},
	}
)

// Operation is one component of a workload. Its share of the load is its share of all weights.
type Operation struct {
	Kind   Kind   `toml:"kind"`
	Keys   KeySet `toml:"keys"`
	Weight uint16 `toml:"weight"`
}

// Spec is the content of a workload file.
type Spec struct {
	Description      string  `toml:"description"`
	ValueSize        int     `toml:"value_size"`
	Compressible     bool    `toml:"compressible"`
	AccountCount     int     `toml:"account_count"`
	ZipfExponent     float64 `toml:"zipf_exponent"`
	RequireBothSites bool    `toml:"require_both_sites"`
	// MaxValueSize, unless zero, makes sizes vary from ValueSize to MaxValueSize.
	MaxValueSize int `toml:"max_value_size"`
	// UpdateDelayMilliseconds is the least time from the creation of one of KeysRecords to its compare-and-swap.
	UpdateDelayMilliseconds uint32 `toml:"update_delay_ms"`
	// RetainedRecordCount is the number of KeysRecords that deletes leave in the store.
	RetainedRecordCount uint64 `toml:"retained_record_count"`
	// TTLMilliseconds, unless zero, is the ttl of every put of KeysRecords.
	TTLMilliseconds int64 `toml:"ttl_ms"`
	// MaxPaymentID, unless zero, is the payment ID after which the sequence starts again, to bound the data.
	MaxPaymentID uint32 `toml:"max_payment_id"`
	// OperationsPerShard, unless zero, ends the run after that many operations times the shard count.
	OperationsPerShard uint32         `toml:"operations_per_shard"`
	Operations         []Operation    `toml:"operation"`
	Transfers          transfers.Spec `toml:"transfers"`
}

// HasTransfers reports whether an operation has KindTransfer.
func (s *Spec) HasTransfers() bool {
	return slices.ContainsFunc(s.Operations, func(o Operation) bool { return o.Kind == KindTransfer })
}

//go:embed builtin/*.toml
var builtinFiles embed.FS

// ListBuiltinNames returns the names of the built-in workloads.
func ListBuiltinNames() (names []string) {
	entries, _ := builtinFiles.ReadDir("builtin") // The directory is embedded.
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".toml"))
	}
	return names
}

// LoadSpec returns the built-in workload with the given name, or else reads the file with that path.
func LoadSpec(nameOrPath string) (*Spec, error) {
	text, err := builtinFiles.ReadFile("builtin/" + nameOrPath + ".toml")
	if err != nil {
		text, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("workload %q is neither a file nor one of %s", nameOrPath, strings.Join(ListBuiltinNames(), ", "))
	} else if err != nil {
		return nil, err
	}
	spec, err := parseSpec(text)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", nameOrPath, err)
	}
	return spec, nil
}

func parseSpec(text []byte) (*Spec, error) {
	spec := &Spec{ValueSize: 700, AccountCount: 1_000_000, ZipfExponent: 1.01, UpdateDelayMilliseconds: 3000, Transfers: transfers.MakeDefaultSpec()}
	err := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).DisallowUnknownFields().Decode(spec)
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		return nil, fmt.Errorf("unknown key:\n%s", unknown.String())
	} else if invalid, found := errors.AsType[*toml.DecodeError](err); found {
		return nil, fmt.Errorf("invalid TOML:\n%s", invalid.String())
	} else if err != nil {
		return nil, err
	}
	return spec, spec.Validate()
}

// Validate reports every invalid field.
func (s *Spec) Validate() error {
	var problems []error
	check := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	check(s.ValueSize >= history.MinValueSize && s.ValueSize <= command.MaxValueSize,
		"value_size=%d: must be from %d to %d", s.ValueSize, history.MinValueSize, command.MaxValueSize)
	check(s.MaxValueSize == 0 || s.MaxValueSize >= s.ValueSize && s.MaxValueSize <= command.MaxValueSize,
		"max_value_size=%d: must be from value_size=%d to %d, or 0", s.MaxValueSize, s.ValueSize, command.MaxValueSize)
	check(s.AccountCount >= 1 && s.AccountCount <= history.MaxAccountCount,
		"account_count=%d: must be from 1 to %d", s.AccountCount, history.MaxAccountCount)
	check(s.ZipfExponent == 0 || s.ZipfExponent > 1 && s.ZipfExponent <= 10,
		"zipf_exponent=%g: must be above 1 and at most 10, or 0 for a uniform distribution", s.ZipfExponent)
	check(s.TTLMilliseconds >= 0 && s.TTLMilliseconds <= command.MaxTTL.Milliseconds(),
		"ttl_ms=%d: must be from 0 to %d", s.TTLMilliseconds, command.MaxTTL.Milliseconds())
	check(len(s.Operations) > 0, "at least one [[operation]] is required")
	for index, operation := range s.Operations {
		keySets, isKnown := keySetsByKind[operation.Kind]
		check(isKnown, "operation %d: kind=%q: must be get, put, delete, put-if-absent, compare-and-swap, transaction, add or transfer",
			index+1, operation.Kind)
		check(!isKnown || slices.Contains(keySets, operation.Keys),
			"operation %d: keys=%q: must be one of %q for kind=%q", index+1, operation.Keys, keySets, operation.Kind)
		check(operation.Weight > 0, "operation %d: weight=0: must be at least 1", index+1)
	}
	if s.HasTransfers() {
		problems = append(problems, s.Transfers.Validate())
	}
	return errors.Join(problems...)
}

package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/ops/filestore"
	"github.com/puvela/twinkv/internal/server/adminpb"
)

const (
	// restoreRecordName is a file in a full backup. It has the first Raft term of each restore in decimal, followed by
	// a colon and the target's cluster ID. Binaries of cluster version 3 omit that, and their target may be the source.
	restoreRecordName = "restores"
	// reservedTermCount separates the terms of two restores. An election uses one term, a million entries use one, and
	// a reboot up to 1,024.
	reservedTermCount = 1 << 14
	// termsPerRecoveryNumber is the shift of a shard's versions by each forced recovery, in terms.
	termsPerRecoveryNumber = int64(base.VersionsPerGeneration / base.RecoveriesPerGeneration / base.VersionsPerTerm)
	// separatedRestoreCount is the number of recent restores that stay disjoint after such shifts. Each excludes
	// 2*reservedTermCount of termsPerRecoveryNumber, and some terms must remain.
	separatedRestoreCount = 30
)

// ErrUnrecordedRestore refuses a restore whose versions a later restore of the same backup could repeat.
var ErrUnrecordedRestore = errors.New("cannot record the restore in the backup's directory")

// reserveTerm returns a term of at least minTerm whose versions no earlier restore from directory uses. It records the
// term durably.
func reserveTerm(directory filestore.Directory, minTerm uint32, target base.ClusterID) (uint32, error) {
	var term int64
	path := filestore.JoinPath(directory.GetPath(), restoreRecordName)
	err := directory.AppendToFile(restoreRecordName, func(record []byte) ([]byte, error) {
		usedTerms, _, err := readUsedTerms(record)
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		for term = int64(minTerm); term <= adminpb.MaxRestoreTerm && isTermReserved(term, usedTerms); {
			term += reservedTermCount
		}
		if term > adminpb.MaxRestoreTerm {
			return nil, fmt.Errorf("the restores in %s leave no range of unused versions", path)
		}
		// The leading newline ends a number that an interrupted write has truncated.
		return fmt.Appendf(nil, "\n%d:%s", term, formatClusterID(target)), nil
	})
	return uint32(term), err
}

// readSourceVersion returns the first version after the recorded restores whose target may be the cluster sourceID, or zero.
func readSourceVersion(directory filestore.Directory, sourceID string) (version base.Version, err error) {
	record, err := filestore.ReadFile(directory, restoreRecordName)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	terms, targetIDs, err := readUsedTerms(record)
	if err != nil {
		return 0, fmt.Errorf("%s: %w: %w", filestore.JoinPath(directory.GetPath(), restoreRecordName), ErrDamaged, err)
	}
	for index, targetID := range targetIDs {
		if targetID == "" || targetID == sourceID {
			version = max(version, base.ComputeVersion(base.Term(terms[index]), 0))
		}
	}
	return version, nil
}

// readUsedTerms also returns the target of each term, which is empty if the record omits it.
func readUsedTerms(record []byte) (terms []int64, targetIDs []string, err error) {
	for field := range strings.FieldsSeq(string(record)) {
		number, targetID, _ := strings.Cut(field, ":")
		term, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return nil, nil, fmt.Errorf("term=%.20q is not a 32-bit number", field)
		}
		terms, targetIDs = append(terms, int64(term)), append(targetIDs, targetID)
	}
	return terms, targetIDs, nil
}

// isTermReserved reports whether the versions from term on may overlap those from one of usedTerms, oldest first.
func isTermReserved(term int64, usedTerms []int64) bool {
	for index, used := range usedTerms {
		distance := max(term-used, used-term)
		if len(usedTerms)-index <= separatedRestoreCount {
			distance = min(distance%termsPerRecoveryNumber, termsPerRecoveryNumber-distance%termsPerRecoveryNumber)
		}
		if distance < reservedTermCount {
			return true
		}
	}
	return false
}

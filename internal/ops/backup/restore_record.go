package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/server/adminpb"
	"github.com/puvela/twinkv/internal/storage/disk"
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
// term durably. The lock on the record serializes concurrent restores.
func reserveTerm(directory string, minTerm uint32, target base.ClusterID) (uint32, error) {
	file, err := os.OpenFile(filepath.Join(directory, restoreRecordName), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return 0, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	usedTerms, floorTerm, err := readUsedTerms(file)
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	term := max(int64(minTerm), floorTerm)
	for term <= adminpb.MaxRestoreTerm && isTermReserved(term, usedTerms) {
		term += reservedTermCount
	}
	if term > adminpb.MaxRestoreTerm {
		return 0, fmt.Errorf("the restores in %s leave no range of unused versions", file.Name())
	}
	// The leading newline ends a number that an interrupted write has truncated.
	if _, err := fmt.Fprintf(file, "\n%d:%s", term, formatClusterID(target)); err != nil {
		return 0, err
	}
	return uint32(term), errors.Join(file.Sync(), disk.SyncPath(directory))
}

// checkRestoreRecord fails if directory has a record that reserveTerm cannot read.
func checkRestoreRecord(directory string) error {
	file, err := os.Open(filepath.Join(directory, restoreRecordName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if _, _, err := readUsedTerms(file); err != nil {
		return fmt.Errorf("%s: %w: %w", file.Name(), ErrDamaged, err)
	}
	return nil
}

// readUsedTerms also returns a floorTerm that passes the later promotions of each target that may be the source cluster.
func readUsedTerms(record io.Reader) (terms []int64, floorTerm int64, err error) {
	data, err := io.ReadAll(record)
	if err != nil {
		return nil, 0, err
	}
	for field := range strings.FieldsSeq(string(data)) {
		number, _, hasTarget := strings.Cut(field, ":")
		term, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return nil, 0, fmt.Errorf("term=%.20q is not a 32-bit number", field)
		}
		if terms = append(terms, int64(term)); !hasTarget {
			floorTerm = max(floorTerm, int64(term+skippedTermCount))
		}
	}
	return terms, floorTerm, nil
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

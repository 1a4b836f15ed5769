package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/puvela/twinkv/internal/core/base"
	"github.com/puvela/twinkv/internal/storage/disk"
)

// admissionFormat is the name of the empty file for an Admission.
const admissionFormat = "admitted-%016x-%d-%d"

// Admission identifies a store that has replaced an earlier one of its node. Its file is outside StoreDirectory, so it
// outlasts the loss of that store.
type Admission struct {
	ClusterID  base.ClusterID
	Generation base.Generation
	Store      base.StoreID
}

// RecordAdmission durably adds admission to dataDirectory.
func RecordAdmission(dataDirectory string, admission Admission) error {
	path := filepath.Join(dataDirectory, fmt.Sprintf(admissionFormat, uint64(admission.ClusterID), admission.Generation, admission.Store))
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(os.WriteFile(path, nil, 0o600), disk.SyncPath(dataDirectory))
	}
	if err != nil {
		return fmt.Errorf("record the admission of store=%s: %w", admission.Store, err)
	}
	return nil
}

// ListAdmissions returns what RecordAdmission has added to dataDirectory.
func ListAdmissions(dataDirectory string) (admissions []Admission, err error) {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		var admission Admission
		if _, err := fmt.Sscanf(entry.Name(), admissionFormat, &admission.ClusterID, &admission.Generation, &admission.Store); err == nil {
			admissions = append(admissions, admission)
		}
	}
	return admissions, err
}

package arbiter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/arbiter/arbiterpb"
	"github.com/puvela/twinkv/internal/storage/datadir"
	"github.com/puvela/twinkv/internal/storage/disk"
)

const checksumSize = 8

// stateFiles are written in this order, and all before a reply. So each has every state that was confirmed, and the first valid
// one has the newest.
var stateFiles = [...]string{datadir.ArbiterFile, datadir.ArbiterMirrorFile}

// readState returns an empty state if each file is absent or corrupt.
func readState(directory disk.FS, logger *slog.Logger) (state *arbiterpb.State, isValid bool, err error) {
	var readErrors []error
	for _, name := range stateFiles {
		content, err := disk.ReadFile(directory, name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			logger.Error("a copy of the state is unreadable", "file", name, "error", err)
			readErrors = append(readErrors, fmt.Errorf("read %s: %w", name, err))
			continue
		}
		if state, isValid := decodeState(content); isValid {
			return state, true, nil
		}
		logger.Error("a copy of the state is corrupt", "file", name)
	}
	return &arbiterpb.State{}, false, errors.Join(readErrors...)
}

func decodeState(content []byte) (state *arbiterpb.State, isValid bool) {
	if len(content) < checksumSize || binary.LittleEndian.Uint64(content) != xxhash.Sum64(content[checksumSize:]) {
		return nil, false
	}
	state = &arbiterpb.State{}
	return state, proto.Unmarshal(content[checksumSize:], state) == nil
}

func writeState(directory disk.FS, state *arbiterpb.State) error {
	payload, err := proto.Marshal(state)
	if err != nil {
		return err
	}
	content := append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(payload)), payload...)
	for _, name := range stateFiles {
		if err := disk.ReplaceFile(directory, name, content); err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
	}
	return nil
}

// QuarantineState renames the files of a state that stays unreadable. The next Open starts empty, under a new ID.
func QuarantineState(directory disk.FS) error {
	for _, name := range stateFiles {
		if err := directory.RenameFile(name, name+".unreadable"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("rename %s: %w", name, err)
		}
	}
	return directory.SyncDirectory()
}

package base

// StateID numbers the cluster's replication states. It determines the mode, so a site can name a
// state that it never heard about. Zero means unknown.
type StateID uint64

// InitialStateID is the state of a new cluster.
const InitialStateID StateID = 1

// Mode is a replication mode.
type Mode uint8

// The value of each mode is the remainder of its state IDs modulo 3.
const (
	ModeSyncRecover Mode = 0
	ModeSync        Mode = 1
	ModeAsync       Mode = 2
)

// GetMode returns the mode of the state.
func (s StateID) GetMode() Mode { return Mode(s % 3) }

// GetNextAsync returns the lowest async state ID that is not below s.
func (s StateID) GetNextAsync() StateID { return s + StateID(ModeAsync-s.GetMode()) }

func (m Mode) String() string {
	return [...]string{ModeSyncRecover: "sync-recover", ModeSync: "sync", ModeAsync: "async"}[m]
}

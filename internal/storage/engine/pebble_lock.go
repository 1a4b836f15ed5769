package engine

import "io"

// Lock omits Pebble's exclusive lock for a read-only database, so that an export can read a quarantined store while
// its node does. The shared lock on the directory, which OpenPebble takes, excludes every writer.
func (f bufferedFS) Lock(path string) (io.Closer, error) {
	if f.engine.options.ReadOnly {
		return io.NopCloser(nil), nil
	}
	return f.FS.Lock(path)
}

package node

import (
	"bytes"
	"encoding/binary"

	"github.com/puvela/twinkv/internal/core/version"
)

// A process that finds a watermark continues its location ID, although Options.LocationID has changed with the host name or the
// address. A reboot erases the watermark, so the store keeps that pair too. A copy has another Options.LocationID, and ignores it.

// locationRecordKey names Options.LocationID and the location ID that it stands for, as two big-endian numbers.
const locationRecordKey = "node/location"

// loadLocationID returns the location ID of a process without a watermark.
func (n *Node) loadLocationID() uint64 {
	prefix := binary.BigEndian.AppendUint64(nil, n.options.LocationID)
	if id, isFound := bytes.CutPrefix(n.log.LoadRecord(locationRecordKey), prefix); isFound && len(id) == len(prefix) {
		return binary.BigEndian.Uint64(id)
	}
	return n.options.LocationID
}

// saveLocationID runs in every tick, and writes only if the next reboot would change the location ID.
func (n *Node) saveLocationID() {
	v := &n.verification
	if v.savedLocationID == v.locationID || n.topology == nil || n.topology.ClusterVersion < version.V6 {
		return
	}
	v.savedLocationID = v.locationID
	n.log.SaveRecord(locationRecordKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.options.LocationID), v.locationID), nil)
}

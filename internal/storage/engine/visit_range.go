package engine

import "bytes"

// VisitRange is ScanValues, except that it uses Get for a range that single keys have formed.
func VisitRange(reader Reader, keys KeyRange, visit func(key, value []byte) bool) error {
	if suffix, hasPrefix := bytes.CutPrefix(keys.End, keys.Start); !hasPrefix || len(bytes.Trim(suffix, "\x00")) > 0 {
		return ScanValues(reader, keys.Start, keys.End, func(key, value []byte) (bool, error) { return visit(key, value), nil })
	}
	for key := keys.Start; len(key) < len(keys.End); key = MakeSuccessor(key) {
		if value, found, err := reader.Get(key, nil); err != nil || found && !visit(key, value) {
			return err
		}
	}
	return nil
}

package command

import "github.com/puvela/twinkv/internal/core/base"

// ListExportedWrites returns the writes of c, followed by the conditions on other keys, all with version. Each addition still
// has its Add; see SetSums.
func (c *Command) ListExportedWrites(version base.Version) []ExportedWrite {
	writes := make([]ExportedWrite, 0, len(c.Writes)+len(c.Conditions))
	// isRequired has each key with a condition, and tells whether that requires a value. isReplaced has each key with a put,
	// a delete or an expiry.
	isRequired, isReplaced := map[string]bool{}, map[string]bool{}
	for _, condition := range c.Conditions {
		isRequired[string(condition.Key)] = condition.Version != 0
	}
	for index := 0; index < len(c.Writes) && len(c.Writes) > 1; index++ {
		if write := &c.Writes[index]; write.Add == nil || write.Expiry.IsSet() {
			isReplaced[string(write.Key)] = true
		}
	}
	for _, write := range c.Writes {
		isUpdate, hasCondition := isRequired[string(write.Key)]
		writes = append(writes, ExportedWrite{
			Write: write, Version: version, IsUpdate: isUpdate, Delta: write.Add,
			IsCommutative: write.Add != nil && !write.Expiry.IsSet() && !hasCondition && !isReplaced[string(write.Key)],
		})
	}
	for _, condition := range c.ListUnwrittenConditions() {
		writes = append(writes, ExportedWrite{
			Write: Write{Key: condition.Key}, Version: version, IsCondition: true, IsUpdate: condition.Version != 0, IsAbsent: condition.Version == 0,
		})
	}
	return writes
}

// SetSums turns the additions among writes into the puts of sums, as far as there are sums.
func SetSums(writes []ExportedWrite, sums Counters) {
	values := sums.ListValues()
	for index := 0; index < len(writes) && len(values) > 0; index++ {
		if write := &writes[index]; write.Add != nil {
			write.IsUpdate = write.IsUpdate || values[0] != write.Add.Amount // An absent counter is zero.
			write.SetCounter(values[0])
			values = values[1:]
		}
	}
}

package tomltable

import (
	"errors"
	"regexp"
)

// namePattern keeps names usable as file names, command arguments and certificate subjects.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// NameRule is the error text of ValidateName.
const NameRule = "must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"

// ValidateName checks the name of a cluster, site, rack, process or client identity.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return errors.New(NameRule)
	}
	return nil
}

// ReadName reads a string that satisfies ValidateName.
func (t *Table) ReadName(key, defaultValue string) string {
	name := t.ReadString(key, "")
	if name == "" {
		return defaultValue
	}
	if err := ValidateName(name); err != nil {
		t.ReportError(key, "%v", err)
	}
	return name
}

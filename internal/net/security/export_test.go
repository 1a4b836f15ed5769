package security

import "time"

// ExpireReloadInterval makes the next use of c read its files.
func (c *Credentials) ExpireReloadInterval() { c.checkedAt = time.Time{} }

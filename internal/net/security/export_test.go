package security

import "time"

// ExpireReloadInterval makes the next use of c read its files.
func (c *Credentials) ExpireReloadInterval() { c.checkedAt = time.Time{} }

// CreateHandshakeSlots must precede a synctest bubble, because no other goroutine may use a channel that is created in one.
func CreateHandshakeSlots(listenerAddress string) {
	limitHandshake(nil, dialingGroup)
	limitHandshake(nil, listenerAddress)
}

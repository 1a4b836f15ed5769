// Package audit creates the events of the audit log, which `twinkv history` prints.
//
// An event is committed by the change that it describes.
//
// # Retention
//
// The log holds mode changes with their causes, operator actions with the caller's certificate name and address, replaced
// disks, repairs and promotions. It is part of the controllers' replicated state, so both sites store it, and "twinkv
// history" reads it from the secondary controllers when the primary site is gone. It keeps the last 10,000 events, and the
// last one that may have dropped writes. Each controller also writes every event to its own log output with the message
// audit; collect that for longer retention.
//
// Events from a time when the link was down exist only in the primary site. If that site is then lost, they return when one
// of its controllers rejoins with its disk (the last 256 events). An event that was in flight when the site stopped is
// marked unconfirmed.
package audit

// Package stores is the controllers' table of the storage nodes' stores: the generation in which each was admitted,
// retired, or fenced by a promotion.
//
// The table is never trimmed, and a recorded generation never changes (I18). It is a deterministic function of the
// committed node records, and the controller that starts a promoted generation copies its own table into it.
// An absent record means StatusUnknown. Evidence of a later store always overrides a promotion's plan, because the
// nodes that wrote the plan may have missed the replacement.
package stores

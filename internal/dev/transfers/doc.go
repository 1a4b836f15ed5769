// Package transfers generates payments between accounts of different tags, and audits their effect.
//
// A payment is one transaction: a new record, a debit with the bound zero, and a credit. It is a function of its
// number, so a Journal stores only one byte for it. The audit computes every balance from the outcomes, and thereby
// finds each payment that is partial, repeated, or applied although it failed.
package transfers

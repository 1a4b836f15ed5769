// Package inheritedwrites describes the entries of earlier terms above a leader's commit index. An earlier leader may have
// acknowledged them or not, so I4 allows no read of their keys before this leader commits, which the two-site rule can
// delay indefinitely. Every other key has the same value in both cases.
package inheritedwrites

package daemon

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCollapseKeepsContentsAndSkipsSparseRanges(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	offset := -uintptr(unsafe.Pointer(&memory[0])) % hugePageSize
	dense, sparse := memory[offset:][:hugePageSize], memory[offset+hugePageSize:][:hugePageSize]
	for index := range dense {
		dense[index] = byte(index)
	}
	expected := slices.Clone(dense)
	denseStart, sparseStart := uintptr(unsafe.Pointer(&dense[0])), uintptr(unsafe.Pointer(&sparse[0]))
	require.Subset(t, listAnonymousRanges(), []uintptr{denseStart, sparseStart})

	collapser := heapCollapser{isInSync: func() bool { return true }, collapsed: map[uintptr]bool{sparseStart: true}}
	collapser.collapseResidentRanges(t.Context())
	require.Contains(t, collapser.collapsed, denseStart)
	require.NotContains(t, collapser.collapsed, sparseStart, "a range that has lost its pages needs another collapse")
	require.True(t, slices.Equal(expected, dense))
	require.True(t, isMostlyResident(denseStart))
	require.False(t, isMostlyResident(sparseStart))
}

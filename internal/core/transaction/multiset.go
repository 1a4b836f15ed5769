package transaction

import (
	"cmp"
	"slices"
)

// multiset is a sorted list of distinct values with their counts. It suits few distinct values.
type multiset[T cmp.Ordered] []multisetElement[T]

type multisetElement[T cmp.Ordered] struct {
	value T
	count int
}

func (m multiset[T]) findValue(value T) (index int, found bool) {
	return slices.BinarySearchFunc(m, value, func(element multisetElement[T], value T) int { return cmp.Compare(element.value, value) })
}

func (m *multiset[T]) addValue(value T) {
	index, found := m.findValue(value)
	if !found {
		*m = slices.Insert(*m, index, multisetElement[T]{value: value})
	}
	(*m)[index].count++
}

// removeValue requires that m has value.
func (m *multiset[T]) removeValue(value T) {
	index, _ := m.findValue(value)
	if (*m)[index].count--; (*m)[index].count == 0 {
		*m = slices.Delete(*m, index, index+1)
	}
}

func (m multiset[T]) getMin() T { return m[0].value }

func (m multiset[T]) getMax() T { return m[len(m)-1].value }

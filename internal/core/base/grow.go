package base

// GetGrownElement returns the element at index, after appending zero values to elements if it is too short.
func GetGrownElement[T any](elements *[]T, index int) *T {
	if index >= len(*elements) {
		*elements = append(*elements, make([]T, index+1-len(*elements))...)
	}
	return &(*elements)[index]
}

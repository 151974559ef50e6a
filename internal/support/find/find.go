// Package find searches slices for elements that the caller may then modify.
package find

import "slices"

// First returns the address of the first element that matches, or nil.
func First[T any](elements []T, matches func(T) bool) *T {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return &elements[index]
	}
	return nil
}

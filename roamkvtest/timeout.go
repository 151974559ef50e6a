//go:build !race

package roamkvtest

const timeoutFactor = 1

package owner

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file refuses a step whose results exceed the memory that its caller has reserved (B17).

// ResultSizeError is the error of a step that exceeds Step.MaxResultBytes. It matches ErrUnavailable.
type ResultSizeError struct{ ByteCount int }

func (e *ResultSizeError) Error() string {
	return fmt.Sprintf("%v: the results have %d bytes, which exceeds the memory that is free for them", clientapi.ErrUnavailable, e.ByteCount)
}

func (e *ResultSizeError) Unwrap() error { return clientapi.ErrUnavailable }

// MeasureResults returns the size to which Step.MaxResultBytes applies.
func MeasureResults(results []record.Result) (byteCount int) {
	for index := range results {
		byteCount += len(results[index].Value)
	}
	return byteCount
}

// dropOversizedResults reports whether the results of s exceed its limit. The first then has only their size.
func (s *step) dropOversizedResults() bool {
	if s.maxResultBytes <= 0 {
		return false
	}
	byteCount := MeasureResults(s.results)
	if byteCount > s.maxResultBytes {
		clear(s.results)
		s.results[0].Number = int64(byteCount)
	}
	return byteCount > s.maxResultBytes
}

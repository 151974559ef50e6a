package measure

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/bench/history"
)

const (
	// A type of call is a timed class, a kind, and whether it has a request id.
	callTypeCount = history.TimedClassCount * history.KindCount * 2
	// minUnservedRecordCount keeps a fault from explaining all failures of a rare type.
	minUnservedRecordCount = 10
)

// Service counts, for each type of call, the records on which it was attempted
// and those on which it succeeded. No single retryable error is a violation, but
// a store must not pass by returning one to every call of a type.
type Service [callTypeCount]Counts

func (s *Service) addRecord(entries []history.Entry) {
	var isAttempted, isServed [callTypeCount]bool
	for index := range entries {
		entry := &entries[index]
		if int(entry.Class) >= history.TimedClassCount || entry.Outcome == history.OutcomeFenced {
			continue
		}
		// Other classes acquire only after a fault, when every attempt may fail.
		if entry.Kind == history.KindAcquire && entry.Class != history.ClassTakeover && entry.Class != history.ClassCreate {
			continue
		}
		callType := (int(entry.Class)*history.KindCount + int(entry.Kind)) * 2
		if entry.HasRequestID() {
			callType++
		}
		if !isAttempted[callType] {
			isAttempted[callType] = true
			s[callType].Offered++
		}
		if entry.Outcome == history.OutcomeOK && !isServed[callType] {
			isServed[callType] = true
			s[callType].Completed++
		}
	}
}

func (s *Service) merge(other *Service) {
	for callType := range s {
		s[callType].merge(other[callType])
	}
}

// ListUnserved describes the types of call that never succeeded.
func (s *Service) ListUnserved() []string {
	var descriptions []string
	for callType, counts := range s {
		if counts.Completed > 0 || counts.Offered < minUnservedRecordCount {
			continue
		}
		description := fmt.Sprintf("%s/%s", history.Class(callType/2/history.KindCount), history.Kind(callType/2%history.KindCount))
		if callType%2 == 1 {
			description += " with a request id"
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

package owner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file limits the size of a request. A cluster setting can change between a request and its
// repeat, so only the owner applies the settings to a request with an id, after it has searched its log (O14).

// checkSizes runs at the origin.
func checkSizes(request *Request, clusterMap *clustermap.Map) error {
	parameters := clusterMap.Settings.GetParameters()
	if request.GetRequestID() != "" {
		parameters.MaxRecordBytes = clustermap.RecordBytesLimit
		if ownersCheckKeySize(clusterMap) {
			parameters.MaxKeyBytes = clustermap.KeyBytesLimit
		}
	}
	var clientID, lossData string
	if acquire := request.AsAcquire(); acquire != nil {
		clientID, lossData = acquire.Condition.ClientID, acquire.Options.LossData
	}
	if excess := cmp.Or(
		describeExcess("request id", len(request.GetRequestID()), clientapi.MaxRequestIDBytes),
		describeExcess("client id", len(clientID), MaxClientIDBytes),
		describeExcess("event data", len(lossData), MaxEventDataBytes),
		describeExcessOverSettings(request.Key, request.GetOperations(), parameters),
	); excess != "" {
		return fmt.Errorf("%w: %s", clientapi.ErrTooLarge, excess)
	}
	return nil
}

// failOversizedStep reports whether s, which has a request id, exceeds a setting. It then fills its results with that failure.
func (r *stepRunner) failOversizedStep(key string, s *step) bool {
	excess := describeExcessOverSettings(key, s.operations, r.clusterMap.Settings.GetParameters())
	for index := 0; excess != "" && index < len(s.results); index++ {
		s.results[index] = record.Result{Failure: record.FailureTooLarge, Value: excess}
	}
	return excess != ""
}

// describeExcessOverSettings returns "" if key and operations are within parameters.
func describeExcessOverSettings(key string, operations []record.Operation, parameters clustermap.Parameters) string {
	if slices.ContainsFunc(operations, carriesCurrentContents) {
		// They may exceed a limit that was lowered. The owner checks that they do not grow.
		parameters.MaxRecordBytes = clustermap.RecordBytesLimit
	}
	return cmp.Or(
		describeExcess("key", len(key), parameters.MaxKeyBytes),
		describeExcess("request", record.MeasureOperations(operations), getMaxRequestBytes(parameters.MaxRecordBytes)),
	)
}

// describeExcess returns "" if size is within limit.
func describeExcess(name string, size, limit int) string {
	if size <= limit {
		return ""
	}
	return fmt.Sprintf("the %s has %d bytes, and the limit is %d", name, size, limit)
}

func carriesCurrentContents(operation record.Operation) bool {
	return operation.Kind == record.KindReplace || operation.Flags&record.IfEqual != 0
}

package testcluster

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// requestIDs maps the name of a top-level test and the name of an id to that id.
var requestIDs sync.Map

// GetRequestID returns the same id for each use of name in a test and its subtests.
// The id has the time of the first use.
func GetRequestID(t testing.TB, name string) roamkv.RequestID {
	id, err := roamkv.ParseRequestID(clientapi.FormatTimedRequestID(time.Now(), name))
	require.NoError(t, err)
	testName, _, _ := strings.Cut(t.Name(), "/")
	key := [2]string{testName, name}
	stored, isRepeat := requestIDs.LoadOrStore(key, id)
	if !isRepeat {
		t.Cleanup(func() { requestIDs.Delete(key) })
	}
	return stored.(roamkv.RequestID)
}

// WithRequestID is roamkv.WithRequestID for the result of GetRequestID.
func WithRequestID(t testing.TB, name string) roamkv.Option {
	return roamkv.WithRequestID(GetRequestID(t, name))
}

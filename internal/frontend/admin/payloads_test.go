package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

func TestPayloadsAreBinaryOnlyForClientThatAcceptsThat(t *testing.T) {
	expected := bulk.Page{Batches: [][]byte{[]byte("first\n"), {0, 255}}, RecordCount: 2, Next: bulk.Cursor{AfterKey: []byte("\n")}}
	for accepted, expectedType := range map[string]string{"": jsonContentType, payloadsContentType: payloadsContentType} {
		encoded, contentType, err := encodeReply(&http.Request{Header: http.Header{"Accept": {accepted}}}, new(expected))
		require.NoError(t, err)
		require.Equal(t, expectedType, contentType)
		var decoded bulk.Page
		require.NoError(t, decodeReply(encoded, contentType, &decoded))
		require.Equal(t, expected, decoded)
		for missingCount := 2; missingCount <= 5; missingCount++ {
			require.Error(t, decodeReply(encoded[:len(encoded)-missingCount], contentType, new(bulk.Page)))
		}
	}
}

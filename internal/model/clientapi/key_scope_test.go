package clientapi_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

func TestKeyScope(t *testing.T) {
	scope := clientapi.NewKeyScope("app:b", "app:a:x", "app:a", "app:b")
	require.Equal(t, []string{"app:a", "app:b"}, scope.ListPrefixes())
	for key, expected := range map[string]bool{"app:a": true, "app:b1": true, "app:": false, "": false, "app:c": false, "xapp:a": false} {
		require.Equal(t, expected, scope.ContainsKey(key), key)
		require.True(t, clientapi.AllKeys.ContainsKey(key))
	}
	require.Equal(t, clientapi.AllKeys, clientapi.NewKeyScope("a", ""))
	require.True(t, scope.ContainsScope(clientapi.NewKeyScope("app:a1", "app:b")))
	require.False(t, scope.ContainsScope(clientapi.NewKeyScope("app:a", "app:c")))
	require.False(t, scope.ContainsScope(clientapi.AllKeys))
	for prefix, expected := range map[string]string{"": "app:", "app:b": "app:b", "app:b1": "app:b1", "other": "other"} {
		require.Equal(t, expected, scope.NarrowPrefix(prefix))
	}
}

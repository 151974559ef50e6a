package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

func TestDrainedErrorAloneIsUnavailable(t *testing.T) {
	require.Equal(t, call.Unavailable, classifyError(roamkv.ErrDrained))
}

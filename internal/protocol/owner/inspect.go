package owner

// This file exports what the simulator's rule checks read.

//nolint:revive // Each is documented under its unexported name.
type (
	TokenReport = tokenReport
	Metadata    = recordMetadata
)

// DecodeMetadata decodes versioned.Copy.Metadata, and panics if it is invalid.
func DecodeMetadata(metadata string) *Metadata { return decodeMetadata(metadata) }

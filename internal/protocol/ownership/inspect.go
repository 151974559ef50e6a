package ownership

// This file exports what the simulator's rule checks read.

//nolint:revive // Each is documented under its unexported name.
type (
	Lookup         = lookup
	Transfer       = transfer
	Handover       = handover
	TransferAnswer = transferAnswer
	Answer         = answer
	Report         = report
	ReportAck      = reportAck
	TokenReport    = tokenReport
	Metadata       = recordMetadata
)

// The values of their fields.
const (
	PurposeAcquire   = purposeAcquire
	PurposeMove      = purposeMove
	TransferReleased = transferReleased
	TransferRefused  = transferRefused
	RefusedForToken  = refusedForToken
	AnswerExecuted   = answerExecuted
	AnswerGranted    = answerGranted
	AnswerOffered    = answerOffered
)

// DecodeMetadata decodes versioned.Copy.Metadata, and panics if it is invalid.
func DecodeMetadata(metadata string) *Metadata { return decodeMetadata(metadata) }

package node

import (
	"github.com/roamkv/roamkv/internal/protocol/feed"
	"github.com/roamkv/roamkv/internal/runtime/scanner"
)

type (
	// ChangeQuery is the argument of ReadChanges.
	ChangeQuery = scanner.ChangeQuery
	// ChangeRequest selects the changes of a ChangeQuery.
	ChangeRequest = feed.Request
	// ChangePage is the result of ReadChanges.
	ChangePage = feed.Page
	// Change is one element of a ChangePage.
	Change = feed.Change
)

// The limits of a ChangePage.
const (
	MaxChangeCount      = feed.MaxCount
	FullChangePageBytes = feed.FullPageBytes
)

// The errors of ReadChanges that a prompt retry does not resolve.
var (
	ErrChangeGap            = feed.ErrGap
	ErrInvalidChangeRequest = feed.ErrInvalid
	ErrChangesUnsupported   = feed.ErrUnsupported
)

// IsNowCursor reports whether cursor starts the change feed at the present time.
func IsNowCursor(cursor string) bool { return feed.IsNow(cursor) }

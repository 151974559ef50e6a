package node

import (
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/runtime/scanner"
)

type (
	// ScanFilter is the part of ScanOptions that selects records by their state.
	ScanFilter = replication.ScanFilter
	// FieldCondition is one condition of a ScanFilter.
	FieldCondition = replication.FieldCondition
	// ScanWindow chooses how many partitions a scan reads at once.
	ScanWindow = scanner.Window
)

// MeasureScanPage is scanner.MeasurePage.
func MeasureScanPage(page *ScanPage) int { return scanner.MeasurePage(page) }

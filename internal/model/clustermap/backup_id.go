package clustermap

import (
	"fmt"
	"time"
)

// BackupOrigin is what a cluster that restores a backup needs to keep fencing tokens rising.
type BackupOrigin struct {
	// TokenFloor is in the last term that the backup's cluster can have used, or later.
	TokenFloor uint64
	Ceiling    Ceiling
}

const (
	backupIDFormat     = "t%x-%x-%x"
	wideBackupIDFormat = "%x-%x-%x"
)

// FormatBackupID returns the id of a backup. digest tells apart backups of one origin.
func FormatBackupID(origin BackupOrigin, digest uint32) string {
	return fmt.Sprintf(backupIDFormat, origin.TokenFloor>>CounterBits, uint64(origin.Ceiling), digest)
}

// FormatWideBackupID is FormatBackupID for a cluster without a ceiling. Earlier releases print the same id.
func FormatWideBackupID(tokenFloor uint64, startedAt time.Time, digest uint32) string {
	return fmt.Sprintf(wideBackupIDFormat, tokenFloor>>WideCounterBits, uint32(startedAt.Unix()/60), digest)
}

// ParseBackupID accepts both forms. A backup without a ceiling gets the lowest that was above its floor when it began.
func ParseBackupID(text string) (BackupOrigin, error) {
	var floorTerm, second uint64
	var digest uint32
	matches := func(format string, counterBits int) bool {
		_, err := fmt.Sscanf(text, format, &floorTerm, &second, &digest)
		return err == nil && fmt.Sprintf(format, floorTerm, second, digest) == text && floorTerm < 1<<(64-counterBits) && second < 1<<(64-CounterBits)
	}
	switch {
	case matches(backupIDFormat, CounterBits):
		return BackupOrigin{floorTerm << CounterBits, Ceiling(second)}, nil
	case matches(wideBackupIDFormat, WideCounterBits):
		tokenFloor := floorTerm << WideCounterBits
		return BackupOrigin{tokenFloor, Ceiling(0).RaiseTo(tokenFloor>>CounterBits, time.Unix(60*int64(second), 0))}, nil
	}
	return BackupOrigin{}, fmt.Errorf("%q is not a backup id; 'roamkv restore --check' prints it", text)
}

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

// ParseBackupID accepts both forms. A backup without a ceiling gets that of deriveWideCeiling.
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
		return BackupOrigin{tokenFloor, deriveWideCeiling(tokenFloor, time.Unix(60*int64(second), 0))}, nil
	}
	return BackupOrigin{}, fmt.Errorf("%q is not a backup id; 'roamkv restore --check' prints it", text)
}

// wideCeilingTime precedes every backup, and wideCeilingStep is 65,536 terms of a cluster without a ceiling.
var wideCeilingTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

const wideCeilingStep = 1 << (16 + WideCounterBits - CounterBits)

// deriveWideCeiling returns a ceiling that was above tokenFloor at startedAt. The backups of one cluster must share it, although
// their floors and times differ. So it rounds the floor up, with steps that a round floor is halfway between, and takes a fixed time.
func deriveWideCeiling(tokenFloor uint64, startedAt time.Time) Ceiling {
	floorTerm := tokenFloor >> CounterBits
	roundedTerm := (floorTerm+wideCeilingStep/2)/wideCeilingStep*wideCeilingStep + wideCeilingStep/2
	return Ceiling(0).RaiseTo(roundedTerm, wideCeilingTime).RaiseTo(floorTerm, startedAt)
}

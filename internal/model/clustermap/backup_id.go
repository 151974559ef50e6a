package clustermap

import (
	"fmt"
	"math"
	"time"
)

const (
	backupIDFormat = "%x-%x-%x"
	// maxAgeTerms is about a year of minutes. It leaves terms for later restores
	// even if a backup is very old or a clock is wrong.
	maxAgeTerms = 1 << 19
	// termsPerDoubling are added whenever the backup's age in hours, plus one, doubles. That is about
	// 3 terms a second at first, 8 a minute after a day, and 110,000 in all after a year.
	termsPerDoubling = 1 << 13
)

// BackupID identifies a backup, and has what a cluster that restores it needs to
// keep fencing tokens rising.
type BackupID struct {
	// FloorTerm exceeds the home terms of the cluster that was backed up.
	FloorTerm uint32
	// UnixMinute is the time of the backup.
	UnixMinute uint32
	Digest     uint32
}

func (b BackupID) String() string {
	return fmt.Sprintf(backupIDFormat, b.FloorTerm, b.UnixMinute, b.Digest)
}

// ParseBackupID is the inverse of String.
func ParseBackupID(text string) (id BackupID, err error) {
	if _, err := fmt.Sscanf(text, backupIDFormat, &id.FloorTerm, &id.UnixMinute, &id.Digest); err != nil || id.String() != text {
		return id, fmt.Errorf("%q is not a backup id; 'roamkv restore --check' prints it", text)
	}
	return id, nil
}

// ComputeFirstHomeTerm returns the first term of a cluster that is created at now.
// It rises with the backup's age, to stay above clusters that restored the backup earlier.
// Terms are too few for a constant rate that a cluster cannot outrun, so it rises fastest at first.
func (b BackupID) ComputeFirstHomeTerm(now time.Time) uint64 {
	age := min(max(now.Sub(time.Unix(60*int64(b.UnixMinute), 0)), 0), maxAgeTerms*time.Minute)
	return uint64(b.FloorTerm) + 1 + uint64(age/time.Minute) + uint64(termsPerDoubling*math.Log2(1+age.Hours()))
}

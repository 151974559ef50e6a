package clustermap

import "fmt"

// maxFloorTerm leaves a restored cluster 400,000 of the 2^23 terms, even if the backup is a year old.
// It is far above the term of the highest token floor that an operator can choose.
const maxFloorTerm = 1<<23 - 1<<19 - maxAgeTerms

// CheckFloorTerm returns an error if no new cluster can accept a backup whose BackupID has floorTerm.
func CheckFloorTerm(floorTerm uint64) error {
	if floorTerm > maxFloorTerm {
		return fmt.Errorf("the backup's floor is term %d, and the limit is %d, so a new cluster cannot continue its fencing tokens; "+
			"'roamkv restore --prefix' still writes its records to a running cluster", floorTerm, maxFloorTerm)
	}
	return nil
}

package backup

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// CheckTokenFloor returns an error if no new cluster can accept the backup, because too few fencing tokens remain.
func (s Summary) CheckTokenFloor() error {
	return clustermap.CheckFloorTerm(versioned.GetTerm(s.TokenFloor))
}

package clustermap

// DiskSpace says how much of its reserve a disk has left (R27). Each level includes the effects of the lower ones.
type DiskSpace uint8

// The levels of DiskSpace.
const (
	// SpaceAmple has no effect.
	SpaceAmple DiskSpace = iota
	// SpaceLow means that the member takes no further partition.
	SpaceLow
	// SpaceFull means that no record of the member's partitions may grow.
	SpaceFull
	// SpaceExhausted means that those records may only shrink, because an overwrite needs space too.
	SpaceExhausted
)

// String returns the name of the level.
func (s DiskSpace) String() string {
	return [...]string{"ample", "low", "full", "exhausted"}[min(s, SpaceExhausted)]
}

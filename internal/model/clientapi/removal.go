package clientapi

// RemovalKind says what the removal of a node declares about its disk.
type RemovalKind uint8

const (
	// RemoveOnly declares nothing, so whatever needs the disk keeps waiting for it.
	RemoveOnly RemovalKind = iota
	// DeclareDiskLost declares that the disk will never return. It fails with ErrDataLoss if that can lose writes.
	DeclareDiskLost
	// AcceptDataLoss is DeclareDiskLost without that check.
	AcceptDataLoss
)

package messages

// A RemovalRequest of format 5 has no AcceptsDataLoss, and a node without a map sends that format in any
// cluster. So the upper half of its random ID says the same, which a leader of format 5 ignores.

const (
	randomIDBits        = 32
	acceptingIDHighHalf = 0xacce97ed
)

// MarkAcceptingID returns id with the mark of AcceptsDataLoss.
func MarkAcceptingID(id uint64) uint64 { return acceptingIDHighHalf<<randomIDBits | id>>randomIDBits }

func isAcceptingID(id uint64) bool { return id>>randomIDBits == acceptingIDHighHalf }

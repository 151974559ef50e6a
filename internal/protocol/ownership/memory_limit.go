package ownership

// IsAtMemoryLimit reports whether the layer takes no new records.
func (l *Layer) IsAtMemoryLimit() bool { return !l.hasRoomForRecord() }

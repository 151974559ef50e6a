package storage

// CountKeys returns the number of copies in partition, including tombstones.
func (l *Log) CountKeys(partition uint32) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.index.findPartition(partition).rows.Len()
}

package ownership

// sendLocate asks the home for the owner of t's key. It moves nothing, so it
// does not hold back other requests for the key.
func (l *Layer) sendLocate(t *task) {
	delete(l.locates, t.locateID)
	t.locateID = l.allocateID()
	l.locates[t.locateID] = t
	t.locateTimer.schedule(l.now.Monotonic, &l.config)
	l.sendToHome(&lookup{Key: t.request.Key, Purpose: purposeLocate, ID: t.locateID, Timeout: t.locateTimer.interval})
}

func (l *Layer) handleLocated(message *answer) {
	t := l.locates[message.Attempt.ID]
	if t == nil {
		return
	}
	t.request.Location = Location{
		Partition: l.clusterMap.HashKey(message.Key),
		Home:      l.findPartition(message.Key).Home,
		Owner:     message.Owner,
		Sequence:  message.Sequence,
	}
	l.completeTask(t, nil)
}

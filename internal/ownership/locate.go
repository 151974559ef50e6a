package ownership

// locateAttempt is the lookup of a Locate. It moves nothing, so it does not hold
// back other requests for the key.
type locateAttempt struct {
	id    uint64
	timer retryTimer
	slot  slot
}

func (l *Layer) startLocate(t *task) {
	if !t.isDone() {
		t.locate = new(locateAttempt)
		l.admission.locates.hold(&t.locate.slot, l.now.Monotonic)
		l.sendLocate(t)
	}
}

// sendLocate asks the home for the owner of t's key.
func (l *Layer) sendLocate(t *task) {
	attempt := t.locate
	delete(l.locates, attempt.id)
	attempt.id = l.allocateID()
	l.locates[attempt.id] = t
	attempt.timer.schedule(l.now.Monotonic, &l.config)
	l.taskTimers[t.index] = min(t.deadline, attempt.timer.dueAt)
	l.sendToHome(&lookup{Key: t.request.Key, Purpose: purposeLocate, ID: attempt.id, Timeout: attempt.timer.interval})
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

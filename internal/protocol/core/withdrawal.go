package core

// WithdrawHandle ends the handle of an acquire whose reply has not reached its client (H23).
func (c *Core) WithdrawHandle(key string, token uint64) {
	owner := &c.owner
	owner.mutex.Lock()
	defer owner.unlock()
	if owner.layer != nil {
		owner.layer.WithdrawHandle(key, token)
	} else {
		owner.process.WithdrawHandle(key, token)
	}
}

package core

import "time"

// ReportAbsences is membership.Layer.ReportAbsences.
func (c *Core) ReportAbsences(absentSince map[string]time.Time) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	c.control.layer.ReportAbsences(absentSince)
}

// ReportRemoval is membership.Layer.ReportRemoval.
func (c *Core) ReportRemoval(name string) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	c.control.layer.ReportRemoval(name)
}

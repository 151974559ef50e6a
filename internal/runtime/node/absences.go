package node

import "time"

// ReportAbsences is membership.Layer.ReportAbsences.
func (n *Node) ReportAbsences(absentSince map[string]time.Time) { n.core.ReportAbsences(absentSince) }

// ReportRemoval is membership.Layer.ReportRemoval.
func (n *Node) ReportRemoval(name string) { n.core.ReportRemoval(name) }

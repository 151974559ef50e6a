package node

import "time"

// ReportAbsences is membership.Layer.ReportAbsences.
func (n *Node) ReportAbsences(absentSince map[string]time.Time) { n.core.ReportAbsences(absentSince) }

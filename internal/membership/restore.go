package membership

import (
	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/wire"
)

// restoreEnd tells the leader that every record of the awaited backup has
// committed. It has no reply, and remains true however late it arrives (M10).
type restoreEnd struct{}

func (*restoreEnd) Kind() wire.Kind { return restoreEndKind }

func (*restoreEnd) Code(*wire.Codec) {}

// ReportRestoreEnd asks the leader to clear Settings.AwaitedBackup. The caller
// repeats it until the map shows that.
func (l *Layer) ReportRestoreEnd() {
	if l.discovery.leader.Term != 0 {
		l.host.Send(l.discovery.leader.Address, &restoreEnd{})
	}
}

// addRestoreEnd extends planned, which may be nil, if the restore is complete
// and the map does not yet say so.
func (d *leader) addRestoreEnd(planned *clustermap.Delta) *clustermap.Delta {
	current := d.getMap()
	if !d.isRestoreComplete || current.Settings.AwaitedBackup == "" {
		return planned
	}
	if planned == nil {
		planned = &clustermap.Delta{BaseEpoch: current.Epoch}
	}
	planned.EndsRestore = true
	return planned
}

package replication

import (
	"testing"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// R23: only d has copied the key when the first set is lost, so a load without d would report it as absent.
func TestLoadAfterLossAwaitsEveryDiskThatKeepsItsData(t *testing.T) {
	c := newSetCluster(t)
	c.switchSet("def")
	c.getNode("d").store.Put(0, "key", makeCopy(1, 1, "value"))
	c.crash("abc")
	c.changeSets(func(p *clustermap.Partition) *clustermap.Partition {
		recorded, _ := c.getMap().RecordLoss(c.getMap().MarkLostDisks(p, []string{"a", "b", "c"}), nil)
		return recorded
	})
	c.installEverywhere()
	c.requireLoadWaits("ef")
	c.requireLoaded("def", "value")
}

package ownerlog

import (
	"maps"
	"sync"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
)

// decodedTails lets the first shard that needs a tail decode it for all.
type decodedTails struct {
	mutex sync.Mutex
	byLog map[clustermap.LogID]*decodedTail
}

type decodedTail struct {
	// parts has the records of each shard that has yet to take them.
	parts [][]TailRecord
	err   error
}

// takePart returns the records of tail that belong to shard, which may ask only once for each log in current.
func (d *decodedTails) takePart(tail Tail, shard sharding.Assignment, current *clustermap.Map) (records []TailRecord, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	decoded := d.byLog[tail.Log]
	if decoded == nil {
		decoded = &decodedTail{parts: make([][]TailRecord, shard.GetCount())}
		records, decoded.err = tail.listRecords()
		for _, record := range records {
			index := sharding.FindIndex(current.HashKey(record.Key), shard.GetCount())
			decoded.parts[index] = append(decoded.parts[index], record)
		}
		if d.byLog == nil {
			d.byLog = map[clustermap.LogID]*decodedTail{}
		}
		d.byLog[tail.Log] = decoded
	}
	records, decoded.parts[shard.Index] = decoded.parts[shard.Index], nil
	return records, decoded.err
}

// forgetRemovedLogs requires that no shard has a newer map than current.
func (d *decodedTails) forgetRemovedLogs(current *clustermap.Map) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.byLog, func(id clustermap.LogID, _ *decodedTail) bool { return current.FindLog(id) == nil })
}

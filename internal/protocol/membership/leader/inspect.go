package leader

import (
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// GetFinishedRound returns the number of the latest ReadIndex round that has finished.
func (l *Leader) GetFinishedRound() uint64 { return l.rounds.finished }

// CountDemotionRecords counts the nodes whose faults the leader remembers.
func (l *Leader) CountDemotionRecords() int { return len(l.demotions.records) }

// GetTimeSource returns the leader's cluster time.
func (l *Leader) GetTimeSource() *clustertime.Source { return l.time }

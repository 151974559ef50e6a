package replication

import "github.com/roamkv/roamkv/internal/model/clientapi"

// Usage describes the bounded queues of a Client and a Voter.
type Usage struct{ Scans, Acknowledgements, Loads, Pages clientapi.Usage }

// AddUsage fills in the client's part of usage.
func (c *Client) AddUsage(usage *Usage) {
	usage.Scans = clientapi.NewUsage(len(c.scans), c.config.MaxScans)
}

// AddUsage fills in the voter's part of usage.
func (v *Voter) AddUsage(usage *Usage) {
	usage.Acknowledgements = clientapi.NewUsage(len(v.acknowledgements.pending), v.config.MaxPendingAcknowledgements)
	usage.Loads = clientapi.NewUsage(len(v.reads.loads.pending), v.config.MaxPendingLoads)
	usage.Pages = clientapi.NewUsage(len(v.reads.pages.pending), v.config.MaxPendingPages)
}

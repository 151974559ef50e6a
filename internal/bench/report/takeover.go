package report

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// summaryTakeoverCount limits the slowest takeovers of one event in the summary.
const summaryTakeoverCount = 3

// Stages divides the latency of a takeover, in microseconds. Only an embedded roamkv has
// the stages from Submission to Return.
type Stages struct {
	Total Figure `json:"total"`
	// Generator ends with the first call. It is long if the node is short of CPU, or paces its accepts.
	Generator Figure `json:"generator"`
	// Submission and Admission are the node's queues for its state machine and for a slot.
	Submission Figure `json:"submission"`
	Admission  Figure `json:"admission"`
	// Lookup is the wait for the home and the owner, which includes an expulsion and a rebuild.
	Lookup Figure `json:"lookup"`
	// Load is the wait for the voters, and Commit that for them or for the holders of the owner log.
	Load   Figure `json:"load"`
	Commit Figure `json:"commit"`
	// Return ends when the caller runs again.
	Return Figure `json:"return"`
	// Other is the rest: back-off, and a first write in a call of its own.
	Other Figure `json:"other"`
}

// Takeover describes one takeover.
type Takeover struct {
	Node             int    `json:"node"`
	ScheduledSeconds Figure `json:"scheduled_s"`
	IsFinished       bool   `json:"finished"`
	Retries          int    `json:"retries"`
	// Home got its last lookup. Either Owner handed the record over, or it was loaded from Voters.
	Home   string   `json:"home,omitempty"`
	Owner  string   `json:"owner,omitempty"`
	Voters []string `json:"voters,omitempty"`
	Stages Stages   `json:"stages_us"`
}

// buildStages returns the mean of count takeovers.
func buildStages(sum *worker.StageTimes, count int64) Stages {
	computeMean := func(duration time.Duration) Figure { return computeRatio(duration.Microseconds(), count) }
	other := sum.Total - sum.Generator
	for _, duration := range sum.Store {
		other -= duration
	}
	return Stages{
		Total: computeMean(sum.Total), Generator: computeMean(sum.Generator), Other: computeMean(other),
		Submission: computeMean(sum.Store[clientapi.StageSubmission]), Admission: computeMean(sum.Store[clientapi.StageAdmission]),
		Lookup: computeMean(sum.Store[clientapi.StageLookup]), Load: computeMean(sum.Store[clientapi.StageLoad]),
		Commit: computeMean(sum.Store[clientapi.StageCommit]), Return: computeMean(sum.Store[clientapi.StageReturn]),
	}
}

func buildTakeovers(traces []worker.TakeoverTrace) (takeovers []Takeover) {
	for index := range traces {
		trace := &traces[index]
		takeovers = append(takeovers, Takeover{
			Node: trace.Node, ScheduledSeconds: Figure(trace.ScheduledAt.Seconds()), IsFinished: trace.IsFinished, Retries: trace.RetryCount,
			Home: trace.Home, Owner: trace.Owner, Voters: trace.Voters, Stages: buildStages(&trace.Times, 1),
		})
	}
	return takeovers
}

func (t *Traffic) writeTakeovers(text *strings.Builder) {
	if len(t.SlowestTakeovers) == 0 {
		return
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "takeover (ms)\ttotal\tgenerator\tsubmission\tadmission\tlookup\tload\tcommit\treturn\tother\t")
	writeRow := func(name string, s *Stages, peers string) {
		fmt.Fprint(table, name)
		for _, microseconds := range []Figure{s.Total, s.Generator, s.Submission, s.Admission, s.Lookup, s.Load, s.Commit, s.Return, s.Other} {
			fmt.Fprintf(table, "\t%.0f", microseconds/1000)
		}
		fmt.Fprintf(table, "\t%s\n", peers)
	}
	writeRow("mean", &t.MeanTakeover, "")
	for _, takeover := range t.SlowestTakeovers[:min(len(t.SlowestTakeovers), summaryTakeoverCount)] {
		writeRow(fmt.Sprintf("node %d at %.2f s", takeover.Node, takeover.ScheduledSeconds), &takeover.Stages, takeover.describePeers())
	}
	_ = table.Flush() // a strings.Builder does not fail
}

func (t *Takeover) describePeers() (text string) {
	for _, part := range [][2]string{{"home", t.Home}, {"owner", t.Owner}, {"voters", strings.Join(t.Voters, ",")}} {
		if part[1] != "" {
			text += fmt.Sprintf("  %s %s", part[0], part[1])
		}
	}
	if !t.IsFinished {
		text += "  unfinished"
	}
	return text
}

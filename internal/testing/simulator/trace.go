package simulator

import (
	"fmt"
	"log/slog"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/core"
)

// Tracing draws no random numbers, so a traced run equals an untraced one.

func (c *cluster) tracef(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) tracePacket(verb string, sent *packet) {
	if c.trace == nil {
		return
	}
	header, message, _ := core.DecodeFrame(sent.frame)
	route := ""
	if header.From != 0 {
		route = fmt.Sprintf(" (%d>%d e%d)", header.From, header.To, header.Epoch)
	}
	c.tracef("%s %s>%s%s %s %+q", verb, sent.fromAddress, sent.toAddress, route, getMessageName(message), fmt.Sprintf("%+v", message))
}

// getMessageName returns the package and type of message, as in "lookup.Answer".
func getMessageName(message wire.Message) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*")
}

func (c *cluster) traceMap(current *clustermap.Map) {
	if c.trace == nil {
		return
	}
	var text strings.Builder
	for _, member := range current.Members {
		fmt.Fprintf(&text, " %s=%d", member.Name, member.Incarnation)
		if member.Draining {
			text.WriteString("(draining)")
		}
	}
	for id, partition := range current.Partitions {
		fmt.Fprintf(&text, " | p%d home=%d term=%d number=%d copied=%d voters=%s next=%s", id, partition.Home, partition.HomeTerm,
			partition.ConfigNumber, partition.CopiedConfigNumber, formatReplicas(partition.Voters), formatReplicas(partition.Next))
		for _, set := range partition.ClosedSets {
			fmt.Fprintf(&text, " closed=%s", formatReplicas(set.Members))
		}
		if partition.HasSets {
			fmt.Fprintf(&text, " purged=%d copying=%t", partition.PurgedConfigNumber, partition.IsCopying)
		}
		if len(partition.RecoverySources) > 0 {
			fmt.Fprintf(&text, " sources=%v", partition.RecoverySources)
		}
	}
	for _, log := range current.Logs {
		fmt.Fprintf(&text, " | log %d/%d closed=%t holders=", log.ID.Owner, log.ID.Epoch, log.IsClosed)
		for _, holder := range log.Holders {
			fmt.Fprintf(&text, "%d,", holder.Incarnation)
		}
	}
	c.tracef("map e%d%s", current.Epoch, text.String())
}

func formatReplicas(replicas []clustermap.Replica) string {
	incarnations := make([]clustermap.Incarnation, len(replicas))
	for index, replica := range replicas {
		incarnations[index] = replica.Incarnation
	}
	return fmt.Sprint(incarnations)
}

// logWriter adds a node's log lines to the trace.
type logWriter struct {
	cluster *cluster
	node    *node
}

func (w logWriter) Write(line []byte) (int, error) {
	w.cluster.tracef("log %s %s", w.node.name, strings.TrimSpace(string(line)))
	return len(line), nil
}

// newLogger returns nil unless the run is traced.
func (c *cluster) newLogger(n *node) *slog.Logger {
	if c.trace == nil {
		return nil
	}
	return slog.New(slog.NewTextHandler(logWriter{c, n}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkDelivery publishes b.N messages at a fixed rate to random devices. It measures
// from the time at which each was due to be published until its device has it.
func BenchmarkDelivery(b *testing.B) {
	b.Run("private", func(b *testing.B) { measureDelivery(b, true) })
	b.Run("shared", func(b *testing.B) { measureDelivery(b, false) })
}

func measureDelivery(b *testing.B, hasPrivateTopics bool) {
	const deviceCount, backEndCount, publishInterval, payloadBytes = 10_000, 60, time.Millisecond, 100
	c, devices := startCluster(b), make([]*device, deviceCount)
	var clients errgroup.Group
	clients.SetLimit(backEndCount)
	for index := range devices {
		devices[index] = &device{id: fmt.Sprint("device-", index), hasWill: true, hasPrivateTopic: hasPrivateTopics}
		clients.Go(func() error {
			opened, err := c.tryConnect(devices[index], index)
			if err != nil {
				return err
			}
			return opened.waitForReply(opened.Subscribe(devices[index].getTopic(), 1, nil))
		})
	}
	require.NoError(b, clients.Wait())
	var backEnds []*connection
	for index := range backEndCount {
		backEnds = append(backEnds, c.connectDevice(&device{id: fmt.Sprint("back-end-", index), isClean: true}, index))
	}

	var receivers []*device
	formatPayload := func(index int) string { return fmt.Sprintf("%0*d", payloadBytes, index) }
	startedAt := time.Now()
	getDueTime := func(index int) time.Time { return startedAt.Add(time.Duration(index) * publishInterval) }
	for index := 0; b.Loop(); index++ {
		time.Sleep(time.Until(getDueTime(index)))
		receivers = append(receivers, devices[rand.IntN(deviceCount)])
		backEnds[index%backEndCount].Publish(receivers[index].getTopic(), 1, false, formatPayload(index))
	}

	var milliseconds []float64
	for index, receiver := range receivers {
		c.waitUntil("every message is delivered", func() bool { return receiver.hasReceived(formatPayload(index)) })
		receivedAt, _ := receiver.receivedAt.Load(formatPayload(index))
		milliseconds = append(milliseconds, 1000*receivedAt.(time.Time).Sub(getDueTime(index)).Seconds())
	}
	slices.Sort(milliseconds)
	b.ReportMetric(0, "ns/op")
	for _, percentile := range []int{50, 99, 100} {
		b.ReportMetric(milliseconds[(len(milliseconds)-1)*percentile/100], fmt.Sprintf("p%d-ms", percentile))
	}
}

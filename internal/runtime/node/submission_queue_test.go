package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// blockCore holds the core's mutex for key until unblock is called.
func blockCore(internal *node.Node, key string) (unblock func()) {
	// A release without a token completes inside Submit.
	isBlocking, unblocked := make(chan struct{}), make(chan struct{})
	go internal.Submit(&owner.Request{
		Key:     key,
		Payload: &owner.Release{},
		Done: func(*owner.Request) {
			close(isBlocking)
			<-unblocked
		},
	})
	<-isBlocking
	return func() { close(unblocked) }
}

func TestCallersDoNotWaitForBusyCore(t *testing.T) {
	internal := testcluster.Start(t, testcluster.Options{}).Internal(0)
	unblock := blockCore(internal, "key")

	requests := make([]owner.Request, 100)
	var completions sync.WaitGroup
	var isSubmitted atomic.Bool
	completions.Add(len(requests))
	go func() {
		for index := range requests {
			requests[index] = owner.Request{
				Key:     "key",
				Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}},
				Timeout: testcluster.Timeout, Done: func(*owner.Request) { completions.Done() },
			}
			internal.Submit(&requests[index])
		}
		isSubmitted.Store(true)
	}()
	assert.Eventually(t, isSubmitted.Load, testcluster.Timeout, testcluster.PollInterval)
	unblock()

	completions.Wait()
	for index := range requests {
		require.NoError(t, requests[index].Err)
		require.EqualValues(t, index+1, requests[index].GetResults()[0].Number)
	}
}

func TestDeadlineCountsTimeBeforeSubmission(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	internal, done := cluster.Internal(0), make(chan struct{})
	request := owner.Request{
		Key:     "key",
		Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}},
		Timeout: time.Hour, Deadline: internal.ReadMonotonicTime(), Done: func(*owner.Request) { close(done) },
	}
	cluster.Stop(1)
	cluster.Stop(2)

	internal.Submit(&request)
	internal.Flush()

	select {
	case <-done:
		require.Error(t, request.Err)
	case <-time.After(testcluster.Timeout):
		t.Fatal("the request has outlasted its Deadline")
	}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
)

const (
	replyTimeout  = 3 * time.Second
	statusTimeout = 250 * time.Millisecond
)

// request is one operation on the keys of one record.
type request struct {
	recordKey string
	operation clientv3.Op
}

type reply struct {
	*etcdserverpb.ResponseOp
	// revision is that of the transaction.
	revision int64
}

// client nests the operations of a batch in one transaction, so that they share
// one gRPC call and one Raft entry.
type client struct {
	peer.NonMember
	cluster *cluster
	// members has one client for each member.
	members []*clientv3.Client
	// memberIndex is the member that gets the requests.
	memberIndex   atomic.Int32
	reads, writes *peer.Batcher[request, reply]
}

func newClient(c *cluster, node int) (*client, error) {
	loaded, err := credentials.Load(c.plan.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	created := &client{cluster: c, reads: peer.NewBatcher[request, reply](0), writes: peer.NewBatcher[request, reply](0)}
	created.memberIndex.Store(int32(node % len(c.memberNodes)))
	for _, memberNode := range c.memberNodes {
		member, err := clientv3.New(clientv3.Config{
			Endpoints: []string{c.getURL(memberNode, clientPortOffset)}, TLS: loaded.NewTLSConfig(),
			MaxCallSendMsgSize: maxRequestBytes, Logger: zap.NewNop(),
			// A call to a dead member fails at once rather than at its deadline.
			DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(failWhenDisconnected)}, MaxUnaryRetries: 1,
		})
		if err != nil {
			return nil, errors.Join(err, created.Close())
		}
		created.members = append(created.members, member)
	}
	for range c.senderCount {
		created.reads.StartSender(c.maxBatchSize, created.sendTransaction)
		created.writes.StartSender(c.maxBatchSize, created.sendWrites)
	}
	return created, nil
}

func failWhenDisconnected(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return invoke(ctx, method, request, reply, connection, append(options, grpc.WaitForReady(false))...)
}

// sendWrites sends the calls on one record in separate transactions: etcd refuses
// two writes of a key in one, and evaluates all conditions before any write.
func (c *client) sendWrites(batch []*peer.Call[request, reply]) {
	var rounds [][]*peer.Call[request, reply]
	callCounts := make(map[string]int, len(batch))
	for _, call := range batch {
		round := callCounts[call.Request.recordKey]
		callCounts[call.Request.recordKey]++
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], call)
	}
	var transactions sync.WaitGroup
	for _, round := range rounds[1:] {
		transactions.Go(func() { c.sendTransaction(round) })
	}
	c.sendTransaction(rounds[0])
	transactions.Wait()
}

func (c *client) sendTransaction(batch []*peer.Call[request, reply]) {
	operations := make([]clientv3.Op, len(batch))
	for index, call := range batch {
		operations[index] = call.Request.operation
	}
	ctx, cancel := context.WithTimeout(context.Background(), replyTimeout)
	defer cancel()
	memberIndex := c.memberIndex.Load()
	response, err := c.members[memberIndex].Txn(ctx).Then(operations...).Commit()
	if err != nil {
		c.memberIndex.CompareAndSwap(memberIndex, (memberIndex+1)%int32(len(c.members)))
		_ = c.selectLeader(context.Background()) // without a leader, any member will do
		err = classifyError(err)
	}
	for index, call := range batch {
		if call.Err = err; err == nil {
			call.Reply = reply{response.Responses[index], response.Header.Revision}
		}
	}
}

// classifyError leaves a rejected request unclassified, which aborts the benchmark.
func classifyError(err error) error {
	if etcdError, ok := errors.AsType[rpctypes.EtcdError](err); ok && etcdError.Code() == codes.InvalidArgument {
		return err
	}
	return fmt.Errorf("%w: %w", target.ErrOutcomeUnknown, err)
}

// selectLeader directs the requests to the leader, which saves a hop.
func (c *client) selectLeader(ctx context.Context) error {
	if !c.cluster.useLeaderOnly {
		return nil
	}
	for index, member := range c.members {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := etcdserverpb.NewMaintenanceClient(member.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
		cancel()
		if err == nil && status.Leader == status.Header.MemberId {
			c.memberIndex.Store(int32(index))
			return nil
		}
	}
	return errors.New("no member is the leader")
}

func (c *client) WaitUntilReady(ctx context.Context) error {
	return peer.RetryUntilSuccess(ctx, func() error {
		if _, err := c.SelectKey("ready").Read(ctx); err != nil {
			return err
		}
		return c.selectLeader(ctx)
	})
}

func (c *client) SelectKey(key string) target.Record { return &record{client: c, key: key} }

func (c *client) Acquire(ctx context.Context, key string, generation uint64) (target.Handle, error) {
	acquired := &record{client: c, key: key}
	if err := acquired.acquire(ctx, generation); err != nil {
		return nil, err
	}
	return acquired, nil
}

func (c *client) AcquireAndWrite(ctx context.Context, key string, generation uint64, payload string) (target.Takeover, error) {
	acquired, suffix := &record{client: c, key: key}, payloadSuffix
	if payload == "" {
		suffix = countSuffix
	}
	if err := acquired.acquire(ctx, generation, clientv3.OpPut(key+suffix, payload)); err != nil {
		return target.Takeover{}, err
	}
	previous, _ := acquired.TakeAcquiredContents()
	return target.Takeover{Handle: acquired, Previous: previous}, nil
}

func (c *client) Close() error {
	c.reads.Close()
	c.writes.Close()
	var errs []error
	for _, member := range c.members {
		errs = append(errs, member.Close())
	}
	return errors.Join(errs...)
}

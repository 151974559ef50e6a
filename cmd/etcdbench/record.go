package main

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/roamkv/roamkv/internal/bench/target"
	"github.com/roamkv/roamkv/internal/bench/target/peer"
)

// A record is up to four adjacent keys, so that a small write does not copy the
// payload. No call needs a second round trip or a retry loop.
const (
	// The count is this key's version: the number of writes since its creation.
	countSuffix   = "/c"
	payloadSuffix = "/p"
	// This key's value is the generation, and its revision the token.
	tokenSuffix = "/t"
	// The lock sorts last, outside the range that reads cover.
	lockSuffix = "/x"
)

// record implements target.Record, and with a token target.Handle.
type record struct {
	peer.RemoteHandle
	client *client
	key    string
}

// buildRead reads the keys from the count up to, but not including, endSuffix.
func (r *record) buildRead(endSuffix string) clientv3.Op {
	return clientv3.OpGet(r.key+countSuffix, clientv3.WithRange(r.key+endSuffix))
}

// decodeRead returns the token too, if the range included it.
func (r *record) decodeRead(response *etcdserverpb.ResponseOp) (contents target.Contents, token uint64) {
	for _, pair := range response.GetResponseRange().Kvs {
		switch string(pair.Key[len(r.key):]) {
		case countSuffix:
			contents.Count = pair.Version
		case payloadSuffix:
			contents.Payload = string(pair.Value)
		case tokenSuffix:
			token = uint64(pair.ModRevision)
		}
	}
	return contents, token
}

func (r *record) acquire(ctx context.Context, generation uint64, firstWrite ...clientv3.Op) error {
	value := fmt.Sprintf("%020d", generation)
	// A comparison with the value of a missing key is false.
	isStale := clientv3.Compare(clientv3.Value(r.key+tokenSuffix), ">", value)
	steps := append([]clientv3.Op{r.buildRead(tokenSuffix), clientv3.OpPut(r.key+tokenSuffix, value)}, firstWrite...)
	operation := clientv3.OpTxn([]clientv3.Cmp{isStale}, nil, steps)
	result, err := r.client.writes.Execute(ctx, request{r.key, operation})
	if err != nil {
		return err
	}
	if result.GetResponseTxn().Succeeded {
		return target.ErrStaleGeneration
	}
	contents, _ := r.decodeRead(result.GetResponseTxn().Responses[0])
	r.FencingToken, r.Acquired = uint64(result.revision), &contents
	return nil
}

// executeFenced runs operations if the token is current, and returns the first one's response.
func (r *record) executeFenced(ctx context.Context, operations ...clientv3.Op) (*etcdserverpb.ResponseOp, error) {
	var conditions []clientv3.Cmp
	if r.FencingToken != 0 {
		conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(r.key+tokenSuffix), "=", int64(r.FencingToken)))
	}
	result, err := r.client.writes.Execute(ctx, request{r.key, clientv3.OpTxn(conditions, operations, nil)})
	if err != nil {
		return nil, err
	}
	if !result.GetResponseTxn().Succeeded {
		return nil, target.ErrFenced
	}
	return result.GetResponseTxn().Responses[0], nil
}

func (r *record) Read(ctx context.Context) (target.Contents, error) {
	result, err := r.client.reads.Execute(ctx, request{r.key, r.buildRead(lockSuffix)})
	if err != nil {
		return target.Contents{}, err
	}
	contents, token := r.decodeRead(result.ResponseOp)
	if r.FencingToken != 0 && token != r.FencingToken {
		return target.Contents{}, target.ErrFenced
	}
	return contents, nil
}

func (r *record) Update(ctx context.Context, payload string) error {
	_, err := r.executeFenced(ctx, clientv3.OpPut(r.key+payloadSuffix, payload))
	return err
}

func (r *record) Increment(ctx context.Context) (int64, error) {
	response, err := r.executeFenced(ctx, clientv3.OpPut(r.key+countSuffix, "", clientv3.WithPrevKV()))
	if err != nil {
		return 0, err
	}
	return response.GetResponsePut().GetPrevKv().GetVersion() + 1, nil
}

func (r *record) Lock(ctx context.Context, holder string, timeToLive time.Duration) (string, error) {
	now := peer.GetLockTime()
	lockToken := peer.FormatLock(now.Add(timeToLive), holder)
	isHeld := clientv3.Compare(clientv3.Value(r.key+lockSuffix), ">", peer.FormatTime(now))
	response, err := r.executeFenced(ctx, clientv3.OpTxn([]clientv3.Cmp{isHeld}, nil, []clientv3.Op{clientv3.OpPut(r.key+lockSuffix, lockToken)}))
	if err != nil || response.GetResponseTxn().Succeeded {
		return "", err
	}
	return lockToken, nil
}

func (r *record) Unlock(ctx context.Context, lockToken string) (bool, error) {
	isHeld := clientv3.Compare(clientv3.Value(r.key+lockSuffix), "=", lockToken)
	response, err := r.executeFenced(ctx, clientv3.OpTxn([]clientv3.Cmp{isHeld}, []clientv3.Op{clientv3.OpDelete(r.key + lockSuffix)}, nil))
	return response.GetResponseTxn().GetSucceeded(), err
}

// Delete rewrites the token's key to end the handle.
func (r *record) Delete(ctx context.Context) error {
	_, err := r.executeFenced(ctx,
		clientv3.OpDelete(r.key+countSuffix, clientv3.WithRange(r.key+tokenSuffix)),
		clientv3.OpDelete(r.key+lockSuffix),
		clientv3.OpPut(r.key+tokenSuffix, "", clientv3.WithIgnoreValue()))
	return err
}

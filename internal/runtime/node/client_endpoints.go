package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	clientAddressTopic query.Topic = "client_address"
	// memberQueryTimeout is how long a client's command waits for what only other members know.
	memberQueryTimeout = 500 * time.Millisecond
)

// ClientEndpoint is where a member serves the Redis protocol.
type ClientEndpoint struct{ Name, Zone, Address string }

// clientEndpointCache asks each incarnation for its address until it has given one.
type clientEndpointCache struct {
	ownAddress atomic.Pointer[string]
	listings   singleflight.Group
	// Only the one running listing uses addresses.
	addresses map[clustermap.Incarnation]string
}

// PublishClientAddress adds this node to the result of ListClientEndpoints on every member, unless address is "".
func (n *Node) PublishClientAddress(address string) {
	n.clientEndpoints.ownAddress.Store(&address)
	n.queries.HandleTopic(clientAddressTopic, func(string) any { return address })
}

// ListClientEndpoints returns the members to which a client can fail over. Callers share the result.
// It fails rather than return a list that lacks most stable members (N9), or that of a standby.
func (n *Node) ListClientEndpoints(ctx context.Context) ([]ClientEndpoint, error) {
	if err := n.WaitForContact(ctx); err != nil {
		return nil, err
	}
	if err := n.core.RefuseIfStandby(); err != nil {
		return nil, err
	}
	cache := &n.clientEndpoints
	result, err, _ := cache.listings.Do("", func() (any, error) {
		var endpoints []ClientEndpoint
		current := n.core.Map()
		addresses, silentCount := n.queryClientAddresses(current, cache.addresses)
		if cache.addresses = addresses; 2*silentCount >= current.CountStableMembers() {
			return endpoints, WrapUnavailable(fmt.Errorf("%d of %d stable members did not answer", silentCount, current.CountStableMembers()))
		}
		for _, member := range current.Members {
			if address := cache.addresses[member.Incarnation]; address != "" && !member.Draining {
				endpoints = append(endpoints, ClientEndpoint{member.Name, member.Zone, address})
			}
		}
		return endpoints, nil
	})
	return result.([]ClientEndpoint), err
}

func (n *Node) queryClientAddresses(current *clustermap.Map, known map[clustermap.Incarnation]string) (addresses map[clustermap.Incarnation]string, silentCount int) {
	addresses, request := map[clustermap.Incarnation]string{}, query.Request{Topic: clientAddressTopic}
	for _, member := range current.Members {
		if address, isKnown := known[member.Incarnation]; isKnown {
			addresses[member.Incarnation] = address
		} else if member.Address != n.address {
			request.Addresses = append(request.Addresses, member.Address)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), memberQueryTimeout)
	defer cancel()
	bodies := n.queries.CollectReplies(ctx, request)
	replies := query.DecodeReplies[string](bodies)
	replies[n.address] = n.clientEndpoints.ownAddress.Load()
	for _, member := range current.Members {
		if reply := replies[member.Address]; reply != nil {
			addresses[member.Incarnation] = *reply
		}
		if _, hasAnswered := bodies[member.Address]; member.IsStable() && !hasAnswered && slices.Contains(request.Addresses, member.Address) {
			silentCount++
		}
	}
	return addresses, silentCount
}

package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"
)

const (
	// maxRetryCount exceeds the pooled connections, which may all be broken.
	maxRetryCount = readConcurrency + 2
	minRetryDelay = 8 * time.Millisecond
)

// getRetryDelay is a rueidis.RetryDelayFn. A negative result ends the retries.
func getRetryDelay(attemptCount int, _ rueidis.Completed, err error) time.Duration {
	if attemptCount > maxRetryCount || os.IsTimeout(err) {
		return -1
	}
	return minRetryDelay << attemptCount
}

// sourceClient routes each command to the server that has its key.
type sourceClient struct {
	rueidis.Client
	source    *Source
	isCluster bool
}

// dialServer returns a client of the server at address alone.
func (s *Source) dialServer(address string) (rueidis.Client, error) {
	options := s.options
	options.ForceSingleClient = true
	return dialAddress(options, address)
}

func dialAddress(options rueidis.ClientOption, address string) (rueidis.Client, error) {
	options.InitAddress = []string{address}
	client, err := rueidis.NewClient(options)
	if err == nil {
		return client, nil
	}
	if client != nil {
		client.Close()
	}
	return nil, fmt.Errorf("connect to the source at %s: %w", address, err)
}

// connect returns a cluster client if the server is in a cluster, since a plain
// one would silently see only that server's keys.
func (s *Source) connect(ctx context.Context) (*sourceClient, error) {
	client, err := s.dialServer(s.address)
	if err != nil {
		return nil, err
	}
	info, err := client.Do(ctx, buildCommand(client, "INFO", "cluster")).ToString()
	if err == nil && !strings.Contains(info, "cluster_enabled:1") {
		return &sourceClient{Client: client, source: s}, nil
	}
	client.Close()
	switch {
	case err != nil:
		return nil, fmt.Errorf("inspect the source at %s: %w", s.address, err)
	case s.options.SelectDB != 0:
		return nil, fmt.Errorf("the database of the source is %d, but only database 0 of a cluster can be imported", s.options.SelectDB)
	}
	client, err = dialAddress(s.options, s.address)
	return &sourceClient{Client: client, source: s, isCluster: true}, err
}

// visitServers calls visit concurrently, with a client of each address.
func (s *Source) visitServers(ctx context.Context, addresses []string, visit func(ctx context.Context, address string, server rueidis.Client) error) error {
	var group errgroup.Group
	for _, address := range addresses {
		group.Go(func() error {
			server, err := s.dialServer(address)
			if err != nil {
				return err
			}
			defer server.Close()
			return visit(ctx, address, server)
		})
	}
	return group.Wait()
}

// buildCommand returns a read-only command that names no key.
func buildCommand(client rueidis.Client, words ...string) rueidis.Completed {
	return client.B().Arbitrary(words...).ReadOnly()
}

// buildKeyCommand returns a read-only command on key. name may have several words.
func (c *sourceClient) buildKeyCommand(name, key string, arguments ...string) rueidis.Completed {
	return c.B().Arbitrary(strings.Fields(name)...).Keys(key).Args(arguments...).ReadOnly()
}

// slotOwner is the primary of a range of slots.
type slotOwner struct{ id, address string }

// readSlotOwners returns the primaries of a cluster, by their first and last slot.
func (c *sourceClient) readSlotOwners(ctx context.Context) (map[[2]int64]slotOwner, error) {
	ranges, err := c.Do(ctx, buildCommand(c, "CLUSTER", "SLOTS")).ToArray()
	if err != nil {
		return nil, err
	}
	if len(ranges) == 0 {
		return nil, errors.New("the cluster has no assigned slot")
	}
	// A server that does not know its own host reports none.
	defaultHost, _, _ := net.SplitHostPort(c.source.address)
	owners := map[[2]int64]slotOwner{}
	for _, entry := range ranges {
		fields, _ := entry.ToArray()
		var primary []rueidis.RedisMessage
		if len(fields) >= 3 {
			primary, _ = fields[2].ToArray()
		}
		if len(primary) < 3 {
			return nil, errors.New("CLUSTER SLOTS returned a range without the host, port and id of its primary")
		}
		host, _ := primary[0].ToString()
		port, portErr := primary[1].ToInt64()
		id, idErr := primary[2].ToString()
		firstSlot, firstErr := fields[0].ToInt64()
		lastSlot, lastErr := fields[1].ToInt64()
		if err := errors.Join(portErr, idErr, firstErr, lastErr); err != nil {
			return nil, fmt.Errorf("decode CLUSTER SLOTS: %w", err)
		}
		owners[[2]int64{firstSlot, lastSlot}] = slotOwner{id, net.JoinHostPort(cmp.Or(host, defaultHost), strconv.FormatInt(port, 10))}
	}
	return owners, nil
}

// hasErrorPrefix reports whether err is an error reply that, after any "ERR ", begins with prefix.
func hasErrorPrefix(err error, prefix string) bool {
	reply, isReply := errors.AsType[*rueidis.RedisError](err)
	return isReply && strings.HasPrefix(reply.Error(), prefix)
}

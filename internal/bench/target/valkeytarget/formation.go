package valkeytarget

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/bench/target/peer"
)

// formCluster configures this machine's servers. The other machines do the same
// meanwhile, so every step waits for what it needs from them.
func (c *cluster) formCluster(ctx context.Context) error {
	if c.plan.IsResumed {
		return nil // the servers have saved their configuration
	}
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex, servers := range c.shards {
		for copyIndex, local := range servers {
			if c.isLocal(local) {
				group.Go(func() error { return c.configureServer(ctx, shardIndex, copyIndex) })
			}
		}
	}
	return group.Wait()
}

func (c *cluster) configureServer(ctx context.Context, shardIndex, copyIndex int) error {
	local := c.shards[shardIndex][copyIndex]
	run := func(expected string, command ...string) error {
		_, err := c.waitForReply(ctx, local, expected, command...)
		return err
	}
	if copyIndex == 0 {
		firstSlot, endSlot := getFirstSlot(shardIndex, len(c.shards)), getFirstSlot(shardIndex+1, len(c.shards))
		for _, command := range [][]string{
			{"CLUSTER", "ADDSLOTSRANGE", strconv.Itoa(firstSlot), strconv.Itoa(endSlot - 1)},
			{"FUNCTION", "LOAD", "REPLACE", functionLibrary},
		} {
			if err := run("", command...); err != nil {
				return err
			}
		}
	}
	if err := c.meetServers(ctx, shardIndex, copyIndex); err != nil {
		return err
	}
	if copyIndex > 0 {
		primaryID, err := c.waitForReply(ctx, c.shards[shardIndex][0], "", "CLUSTER", "MYID")
		if err != nil {
			return err
		}
		if err := run("OK", "CLUSTER", "REPLICATE", primaryID); err != nil {
			return err
		}
		if err := run("master_link_status:up", "INFO", "replication"); err != nil {
			return err
		}
	}
	for _, expected := range []string{
		"cluster_state:ok", fmt.Sprintf("cluster_slots_ok:%d", slotCount),
		fmt.Sprintf("cluster_known_nodes:%d\r", len(c.shards)*len(c.shards[0])),
	} {
		if err := run(expected, "CLUSTER", "INFO"); err != nil {
			return err
		}
	}
	return nil
}

// meetServers introduces a server to all that precede it, which is faster than gossip.
func (c *cluster) meetServers(ctx context.Context, shardIndex, copyIndex int) error {
	local := c.shards[shardIndex][copyIndex]
	for _, servers := range c.shards {
		for _, other := range servers {
			if other == local {
				return nil
			}
			if _, err := c.waitForReply(ctx, other, "PONG", "PING"); err != nil {
				return err
			}
			// CLUSTER MEET takes no host name.
			address, err := net.ResolveTCPAddr("tcp", other.address)
			if err != nil {
				return err
			}
			if _, err := c.waitForReply(ctx, local, "OK", "CLUSTER", "MEET", address.IP.String(), strconv.Itoa(address.Port), strconv.Itoa(address.Port+1)); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForReply repeats command until its reply contains expected, and returns that reply.
func (c *cluster) waitForReply(ctx context.Context, s server, expected string, command ...string) (reply string, err error) {
	err = peer.RetryUntilSuccess(ctx, func() error {
		connection, err := c.dial(s.address)
		if err != nil {
			return err
		}
		defer connection.Close()
		if reply, err = connection.Do(ctx, buildCommand(connection, command)).ToString(); err != nil {
			return fmt.Errorf("%s at %s: %w", command[0], s.address, err)
		}
		if !strings.Contains(reply, expected) {
			return fmt.Errorf("the reply to %s at %s lacks %q", command[0], s.address, expected)
		}
		return nil
	})
	return reply, err
}

package main

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/roamkvtest"
)

const (
	brokerCount    = 3
	waitTimeout    = time.Minute
	brokerVariable = "MQTT_TEST_BROKER"
)

func TestMain(m *testing.M) {
	roamkv.EnableExitWatcher()
	if os.Getenv(brokerVariable) != "" {
		main()
	} else {
		m.Run()
	}
}

// cluster runs each broker in a process of its own.
type cluster struct {
	t                              testing.TB
	directory                      string
	clientAddresses, nodeAddresses []string
	processes                      [brokerCount]*exec.Cmd
}

func startCluster(t testing.TB) *cluster {
	c := &cluster{t: t, directory: t.TempDir()}
	for range brokerCount {
		c.clientAddresses = append(c.clientAddresses, roamkvtest.PickAddress(t))
		c.nodeAddresses = append(c.nodeAddresses, roamkvtest.PickAddress(t))
	}
	for index := range brokerCount {
		c.startBroker(index)
		c.waitUntil("the credentials are complete", func() bool {
			_, err := os.Stat(filepath.Join(c.directory, "broker-0"))
			return err == nil
		})
	}
	c.waitUntilListening()
	return c
}

func (c *cluster) startBroker(index int) {
	process := exec.Command(os.Args[0], "-dir", c.directory, "-only", fmt.Sprint(index),
		"-listen", strings.Join(c.clientAddresses, ","), "-nodes", strings.Join(c.nodeAddresses, ","))
	process.Env = append(os.Environ(), brokerVariable+"=1", "GORACE=halt_on_error=1")
	if _, isTest := c.t.(*testing.T); isTest {
		process.Stderr = c.t.Output()
	}
	require.NoError(c.t, process.Start())
	c.processes[index] = process
	c.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() })
}

func (c *cluster) sendSignal(index int, signal syscall.Signal) {
	c.t.Logf("broker %d gets the signal %q", index, signal)
	require.NoError(c.t, c.processes[index].Process.Signal(signal))
}

func (c *cluster) stopBroker(index int, signal syscall.Signal) {
	c.sendSignal(index, signal)
	if err := c.processes[index].Wait(); signal != syscall.SIGKILL {
		require.NoError(c.t, err)
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, waitTimeout, roamkvtest.PollInterval, "waiting until %s", description)
}

func (c *cluster) waitUntilListening() {
	for _, address := range c.clientAddresses {
		c.waitUntil(address+" accepts connections", func() bool {
			socket, err := net.Dial("tcp", address)
			return err == nil && socket.Close() == nil
		})
	}
}

// device is a client that subscribes to a topic of its own.
type device struct {
	id                                string
	isClean, hasWill, hasPrivateTopic bool
	// receivedAt has the time.Time of the first delivery of each payload.
	receivedAt sync.Map
}

func (d *device) getTopic() string {
	if d.hasPrivateTopic {
		return privatePrefix + d.id + "/commands"
	}
	return d.id
}

func (d *device) hasReceived(payload string) bool {
	_, found := d.receivedAt.Load(payload)
	return found
}

// connection is one connection of a device. It never reconnects or subscribes by itself.
type connection struct {
	paho.Client
	socket           net.Conn
	isSessionPresent bool
	lost             chan struct{}
}

const willTopic = "wills"

func (c *cluster) tryConnect(d *device, brokerIndex int) (*connection, error) {
	opened := &connection{lost: make(chan struct{})}
	options := paho.NewClientOptions().AddBroker(c.clientAddresses[brokerIndex%brokerCount]).SetProtocolVersion(4).
		SetClientID(d.id).SetCleanSession(d.isClean).SetAutoReconnect(false).SetConnectTimeout(waitTimeout).
		SetConnectionLostHandler(func(paho.Client, error) { close(opened.lost) }).
		SetDefaultPublishHandler(func(_ paho.Client, message paho.Message) {
			d.receivedAt.LoadOrStore(string(message.Payload()), time.Now())
		}).
		SetCustomOpenConnectionFn(func(broker *url.URL, _ paho.ClientOptions) (_ net.Conn, err error) {
			opened.socket, err = net.Dial("tcp", broker.Host)
			return opened.socket, err
		})
	if d.hasWill {
		options.SetWill(willTopic, d.id, 1, false)
	}
	opened.Client = paho.NewClient(options)
	token := opened.Connect().(*paho.ConnectToken)
	token.Wait()
	opened.isSessionPresent = token.SessionPresent()
	return opened, token.Error()
}

func (c *cluster) connectDevice(d *device, brokerIndex int) *connection {
	opened, err := c.tryConnect(d, brokerIndex)
	require.NoError(c.t, err)
	return opened
}

func (c *cluster) subscribeDevice(d *device, brokerIndex int) *connection {
	opened := c.connectDevice(d, brokerIndex)
	require.NoError(c.t, opened.waitForReply(opened.Subscribe(d.getTopic(), 1, nil)))
	return opened
}

func (c *connection) waitForReply(token paho.Token) error {
	select {
	case <-token.Done():
		return token.Error()
	case <-c.lost:
		return net.ErrClosed
	}
}

func (c *connection) publishPayload(topic, payload string) error {
	return c.waitForReply(c.Publish(topic, 1, false, payload))
}

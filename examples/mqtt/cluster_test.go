package main

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/access/accesstest"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/roamkvtest"
)

const (
	brokerCount    = 3
	waitTimeout    = time.Minute
	brokerVariable = "MQTT_TEST_BROKER"
	// A broker drops its node's frames from isolateSignal until healSignal.
	isolateSignal, healSignal = syscall.SIGUSR1, syscall.SIGUSR2
)

func TestMain(m *testing.M) {
	roamkv.EnableExitWatcher()
	if os.Getenv(brokerVariable) != "" {
		runBrokers(startIsolatableNode)
	} else {
		m.Run()
	}
}

func startIsolatableNode(config roamkv.Config) (*roamkv.Node, error) {
	started, err := roamkv.Start(config)
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, isolateSignal, healSignal)
	go func() {
		for received := range signals {
			node.From(started).SetFilter(func(string, bool) bool { return received == isolateSignal })
		}
	}()
	return started, err
}

// process is a child of the test. exited gets its result, and is then closed.
type process struct {
	*os.Process
	exited chan error
}

// cluster runs each broker in a process of its own.
type cluster struct {
	t         testing.TB
	directory string
	// policy names the certificate of the HTTP ports, which httpClient trusts.
	policy                                        access.Policy
	httpClient                                    http.Client
	zoneCount                                     int
	clientAddresses, nodeAddresses, httpAddresses []string
	// dialedAddresses is clientAddresses, or the address of a load balancer.
	dialedAddresses []string
	// processes has the current process of each broker, and children every one that was started.
	processes, children []*process
}

func startCluster(t testing.TB) *cluster { return startClusterInZones(t, brokerCount, brokerCount) }

func startClusterInZones(t testing.TB, brokerCount, zoneCount int) *cluster {
	c := &cluster{t: t, directory: t.TempDir(), zoneCount: zoneCount, processes: make([]*process, brokerCount)}
	t.Cleanup(func() {
		for _, child := range c.children {
			_, _ = child.Kill(), <-child.exited
		}
	})
	c.httpClient.Transport = &http.Transport{TLSClientConfig: accesstest.WriteCertificate(t, &c.policy)}
	require.NoError(t, os.WriteFile(c.getPasswordPath(), []byte(rand.Text()), 0o600))
	for range brokerCount {
		c.clientAddresses = append(c.clientAddresses, roamkvtest.PickAddress(t))
		c.nodeAddresses = append(c.nodeAddresses, roamkvtest.PickAddress(t))
		c.httpAddresses = append(c.httpAddresses, roamkvtest.PickAddress(t))
	}
	c.dialedAddresses = c.clientAddresses
	for index := range brokerCount {
		c.startBroker(index)
		c.waitUntil("the credentials are complete", func() bool {
			_, err := os.Stat(filepath.Join(c.directory, "broker-0"))
			return err == nil
		})
	}
	c.waitUntilReady()
	return c
}

func (c *cluster) getPasswordPath() string { return filepath.Join(c.directory, "password") }

func (c *cluster) startBroker(index int) {
	command := exec.Command(os.Args[0], "-dir", c.directory, "-only", fmt.Sprint(index), "-zones", fmt.Sprint(c.zoneCount),
		"-listen", strings.Join(c.clientAddresses, ","), "-nodes", strings.Join(c.nodeAddresses, ","),
		"-http", strings.Join(c.httpAddresses, ","), "-password-file", c.getPasswordPath(),
		"-tls-cert-file", c.policy.CertificateFile, "-tls-key-file", c.policy.KeyFile)
	command.Env = append(os.Environ(), brokerVariable+"=1", "GORACE=halt_on_error=1")
	c.processes[index] = c.startProcess(command)
}

func (c *cluster) startProcess(command *exec.Cmd) *process {
	if _, isTest := c.t.(*testing.T); isTest {
		command.Stderr = c.t.Output()
	}
	require.NoError(c.t, command.Start())
	child := &process{command.Process, make(chan error, 1)}
	go func() {
		child.exited <- command.Wait()
		close(child.exited)
	}()
	c.children = append(c.children, child)
	return child
}

func (c *cluster) sendSignal(index int, signal syscall.Signal) {
	c.t.Logf("broker %d gets the signal %q", index, signal)
	require.NoError(c.t, c.processes[index].Signal(signal))
}

func (c *cluster) stopBroker(index int, signal syscall.Signal) {
	c.sendSignal(index, signal)
	if err := <-c.processes[index].exited; signal != syscall.SIGKILL {
		require.NoError(c.t, err)
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, waitTimeout, roamkvtest.PollInterval, "waiting until %s", description)
}

func (c *cluster) waitUntilReady() {
	for _, address := range c.httpAddresses {
		c.waitUntil(address+" is ready", func() bool {
			response, err := c.httpClient.Get("https://" + address + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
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
	return tryConnectTo(c.dialedAddresses[brokerIndex%len(c.dialedAddresses)], d)
}

func tryConnectTo(address string, d *device) (*connection, error) {
	opened := &connection{lost: make(chan struct{})}
	options := paho.NewClientOptions().AddBroker(address).SetProtocolVersion(4).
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

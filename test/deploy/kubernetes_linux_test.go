// Package deploy runs the commands, settings and probes of the Dockerfile and the
// Kubernetes manifests as plain processes.
package deploy

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

const (
	timeout      = 5 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// createPods runs the job that creates the cluster, and returns the stopped pods of the StatefulSet and of the application.
func createPods(t *testing.T) (stablePods, applicationPods []*pod) {
	t.Setenv("PATH", filepath.Dir(buildImage(t))+":"+os.Getenv("PATH"))
	objects, applicationObjects := readManifest(t, "roamkv.yaml"), readManifest(t, "sidecar.yaml")
	statefulSet, deployment := objects["StatefulSet"].Spec, applicationObjects["Deployment"].Spec
	var pods []*pod
	var addresses, dnsRecords []string
	for index := range statefulSet.Replicas + deployment.Replicas {
		// The process ID keeps concurrent runs apart.
		addresses = append(addresses, fmt.Sprintf("127.%d.%d.%d", byte(os.Getpid()>>8), byte(os.Getpid()), 100+index))
		dnsRecords = append(dnsRecords, fmt.Sprintf("roamkv-%d.roamkv-peers:", index), addresses[index]+":")
	}
	secrets := createSecrets(t, addresses)
	for index, address := range addresses {
		p := &pod{t: t, name: fmt.Sprint("roamkv-", index), address: address, rootDirectory: t.TempDir()}
		replacements := append([]string{"0.0.0.0", address, "localhost", address}, dnsRecords...)
		for _, path := range []string{"/etc/", "/var/", "/run/"} {
			replacements = append(replacements, path, p.rootDirectory+path)
		}
		p.translator = strings.NewReplacer(replacements...)
		if index == 0 {
			p.spec = readManifest(t, "once/create-cluster.yaml")["Job"].Spec.Template.Spec
			p.mountVolumes(nil, secrets)
			_, err := p.execCommand(p.spec.Containers[0].Args...)
			require.NoError(t, err)
		}
		if index < statefulSet.Replicas {
			p.spec = statefulSet.Template.Spec
			p.mountVolumes(objects["ConfigMap"].Data, secrets)
		} else {
			// The node takes the place of the application, which has no image.
			p.spec = deployment.Template.Spec
			p.spec.Sidecars, p.spec.Containers = p.spec.Sidecars[:1], p.spec.Sidecars[1:]
			p.mountVolumes(applicationObjects["ConfigMap"].Data, secrets)
		}
		t.Cleanup(func() {
			for len(p.processes) > 0 {
				_ = p.stopLastContainer(syscall.SIGKILL)
			}
		})
		pods = append(pods, p)
	}
	return pods[:statefulSet.Replicas], pods[statefulSet.Replicas:]
}

func countReady(pods []*pod) (count int) {
	for _, p := range pods {
		if p.isReady() {
			count++
		}
	}
	return count
}

// runRollScript answers the script's calls of kubectl, and returns the pods that it deleted.
func runRollScript(t *testing.T, pods []*pod) (deletedNames []string) {
	// kubectl writes its arguments to standard output, and reads its exit code and output.
	const script = `exec 3>&1 >&2
		kubectl() { echo "$*" >&3; read -r code output; echo "$output"; return "$code"; }
		source deploy/kubernetes/roll`
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-c", script)
	command.Dir, command.Stderr = repositoryRoot, os.Stderr
	calls, err := command.StdoutPipe()
	require.NoError(t, err)
	replies, err := command.StdinPipe()
	require.NoError(t, err)
	defer replies.Close()
	require.NoError(t, command.Start())

	findPod := func(name string) *pod {
		return pods[slices.IndexFunc(pods, func(p *pod) bool { return p.name == name })]
	}
	for scanner := bufio.NewScanner(calls); scanner.Scan(); {
		exitCode, output, arguments := 0, "", strings.Fields(scanner.Text())
		switch call := scanner.Text(); {
		case call == "get statefulset roamkv --output jsonpath={.spec.replicas}":
			output = strconv.Itoa(len(pods))
		case call == "get statefulset roamkv --output jsonpath={.status.readyReplicas}":
			output = strconv.Itoa(countReady(pods))
		case arguments[0] == "exec":
			if _, err := findPod(arguments[1]).execCommand(arguments[4:]...); err != nil {
				exitCode = 1
			}
		case arguments[0] == "delete":
			deleted := findPod(arguments[2])
			for len(deleted.processes) > 0 {
				require.NoError(t, deleted.stopLastContainer(syscall.SIGTERM))
			}
			deleted.startContainers()
			deletedNames = append(deletedNames, deleted.name)
		default:
			require.FailNow(t, "unexpected call of kubectl", call)
		}
		fmt.Fprintln(replies, exitCode, output)
	}
	require.NoError(t, command.Wait())
	return deletedNames
}

// retryCommand returns the output of the first call that succeeds.
func (p *pod) retryCommand(arguments ...string) (output string) {
	require.Eventually(p.t, func() bool {
		var err error
		output, err = p.execCommand(arguments...)
		return err == nil
	}, timeout, pollInterval, "%q", arguments)
	return output
}

// requireVerifiableNodes checks that a client that fails over accepts each pod under the name in ROAM.NODES.
func requireVerifiableNodes(t *testing.T, pods []*pod) {
	secretDirectory := filepath.Join(pods[0].rootDirectory, "etc/roamkv/clients")
	authorities := x509.NewCertPool()
	require.True(t, authorities.AppendCertsFromPEM(readFile(t, filepath.Join(secretDirectory, "server-ca.crt"))))
	client := redis.NewClient(&redis.Options{
		Addr: pods[0].address + ":7401", TLSConfig: &tls.Config{RootCAs: authorities, ServerName: "roamkv"},
		Password: strings.TrimSpace(string(readFile(t, filepath.Join(secretDirectory, "password")))),
	})
	defer client.Close()
	var nodes []any
	require.Eventually(t, func() bool {
		nodes, _ = client.Do(t.Context(), "ROAM.NODES").Slice()
		return len(nodes) == len(pods)
	}, timeout, pollInterval)
	for _, listed := range nodes {
		name, address := listed.([]any)[0].(string), listed.([]any)[2].(string)
		require.Equal(t, name+".roamkv-peers.default.svc:7401", address)
		podAddress := pods[slices.IndexFunc(pods, func(p *pod) bool { return p.name == name })].address
		connection, err := tls.Dial("tcp", podAddress+":7401", &tls.Config{RootCAs: authorities, ServerName: strings.TrimSuffix(address, ":7401")})
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
}

func TestManifestsCreateRestartAndRollCluster(t *testing.T) {
	pods, applicationPods := createPods(t)
	pods[0].startContainers()
	require.Eventually(t, pods[0].isLive, timeout, pollInterval)
	require.False(t, pods[0].isReady(), "a pod is ready although no other has started")
	for _, p := range pods[1:] {
		p.startContainers()
	}
	require.Contains(t, pods[0].retryCommand("status", "--check"), "zone-of-roamkv-2")
	pods[0].retryCommand("set", "key", "value")
	requireVerifiableNodes(t, pods)

	// The kubelet restarts a killed container, and leaves its sidecar running.
	require.Error(t, pods[1].stopLastContainer(syscall.SIGKILL))
	pods[1].startContainer(pods[1].spec.Containers[0])

	// The roll needs nothing of the ephemeral nodes, which keep running.
	for _, p := range applicationPods {
		p.startContainers()
	}
	for _, p := range applicationPods {
		require.Eventually(t, func() bool { return p.isLive() && p.isReady() }, timeout, pollInterval)
	}
	require.Equal(t, []string{"roamkv-2", "roamkv-1", "roamkv-0"}, runRollScript(t, pods))
	for _, p := range slices.Concat(pods, applicationPods) {
		require.Equal(t, "value\n", p.retryCommand("get", "key"))
	}
	requireScaleToZero(t, pods[0], applicationPods)
}

// requireScaleToZero stops one of applicationPods and kills the others, each after a write.
func requireScaleToZero(t *testing.T, stablePod *pod, applicationPods []*pod) {
	require.Contains(t, stablePod.retryCommand("status", "--check"), "ephemeral")
	for index, p := range applicationPods {
		p.retryCommand("set", p.name, "value")
		if index == 0 {
			require.NoError(t, p.stopLastContainer(syscall.SIGTERM))
		} else {
			require.Error(t, p.stopLastContainer(syscall.SIGKILL))
		}
		// The image names a data directory, which is read-only in the pod.
		require.NoDirExists(t, filepath.Join(p.rootDirectory, "var/lib/roamkv/data/control"))
	}
	require.Eventually(t, func() bool {
		output, err := stablePod.execCommand("status", "--check")
		return err == nil && !strings.Contains(output, "ephemeral")
	}, timeout, pollInterval)
	for _, p := range applicationPods {
		require.Equal(t, "value\n", stablePod.retryCommand("get", p.name))
	}
}

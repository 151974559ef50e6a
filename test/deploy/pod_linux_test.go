package deploy

import (
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pod runs the containers of a pod as processes, under a root directory and on a
// loopback address of its own.
type pod struct {
	t                            *testing.T
	spec                         podSpec
	name, address, rootDirectory string
	// translator maps the paths and addresses of the manifest to those of the test.
	translator *strings.Replacer
	// processes has the sidecars first.
	processes []*exec.Cmd
}

func (p *pod) mountVolumes(configMap map[string]string, secrets map[string][]string) {
	for _, mount := range p.spec.Containers[0].Mounts {
		directory := filepath.Join(p.rootDirectory, mount.Path)
		require.NoError(p.t, os.MkdirAll(directory, 0o770))
		writeFile := func(name string, content []byte, mode os.FileMode) {
			require.NoError(p.t, os.RemoveAll(filepath.Join(directory, name)))
			require.NoError(p.t, os.WriteFile(filepath.Join(directory, name), content, mode))
		}
		for _, volume := range p.spec.Volumes {
			if volume.Name != mount.Name {
				continue
			}
			for _, source := range secrets[volume.Secret.Name] {
				writeFile(filepath.Base(source), readFile(p.t, source), volume.Secret.Mode)
			}
			if volume.ConfigMap != nil {
				for name, content := range configMap {
					writeFile(name, []byte(p.translator.Replace(content)), 0o444)
				}
			}
		}
	}
}

// newCommand runs the image's entry point in the environment of a container.
func (p *pod) newCommand(spec container, arguments ...string) *exec.Cmd {
	fields := map[string]string{"metadata.name": p.name, "metadata.namespace": "default", "status.podIP": p.address, "metadata.labels['topology.kubernetes.io/zone']": "zone-of-" + p.name}
	command := exec.Command("roamkv")
	for _, argument := range arguments {
		command.Args = append(command.Args, p.translator.Replace(argument))
	}
	command.Env = []string{p.translator.Replace(extractText(p.t, "deploy/Dockerfile", `\nENV (.*)`))}
	var references []string
	for _, variable := range spec.Env {
		value := strings.NewReplacer(references...).Replace(variable.Value) + fields[variable.ValueFrom["fieldRef"]["fieldPath"]]
		references = append(references, "$("+variable.Name+")", value)
		command.Env = append(command.Env, variable.Name+"="+p.translator.Replace(value))
	}
	command.Stdout, command.Stderr = p.t.Output(), p.t.Output()
	return command
}

func (p *pod) startContainer(spec container) {
	process := p.newCommand(spec, spec.Args...)
	require.NoError(p.t, process.Start())
	p.processes = append(p.processes, process)
}

func (p *pod) startContainers() {
	for _, spec := range slices.Concat(p.spec.Sidecars, p.spec.Containers) {
		p.startContainer(spec)
	}
}

// stopLastContainer kills a process that has not exited timeout after signal.
func (p *pod) stopLastContainer(signal syscall.Signal) error {
	process := p.processes[len(p.processes)-1]
	p.processes = p.processes[:len(p.processes)-1]
	require.NoError(p.t, process.Process.Signal(signal))
	defer time.AfterFunc(timeout, func() { _ = process.Process.Kill() }).Stop()
	return process.Wait()
}

// probeClient verifies no certificate, like the kubelet.
var probeClient = http.Client{
	Timeout:   timeout,
	Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true},
}

func (p *pod) passesProbe(spec probe) bool {
	request := spec.Request
	for _, port := range p.spec.Containers[0].Ports {
		if port.Name == request.Port {
			response, err := probeClient.Get(request.Scheme + "://" + net.JoinHostPort(p.address, port.Number) + request.Path)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
	}
	return false
}

func (p *pod) isLive() bool {
	return p.passesProbe(p.spec.Containers[0].StartupProbe) && p.passesProbe(p.spec.Containers[0].LivenessProbe)
}

func (p *pod) isReady() bool { return p.passesProbe(p.spec.Containers[0].ReadinessProbe) }

// execCommand is 'kubectl exec POD -- roamkv ARGUMENTS'.
func (p *pod) execCommand(arguments ...string) (string, error) {
	command := p.newCommand(p.spec.Containers[0], arguments...)
	command.Stdout = nil
	output, err := command.Output()
	return string(output), err
}

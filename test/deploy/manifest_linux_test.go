package deploy

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const repositoryRoot = "../.."

// object has the fields of a Kubernetes object that affect its processes.
type object struct {
	Kind string
	Data map[string]string
	Spec struct {
		Replicas int
		Template struct{ Spec podSpec }
	}
}

type podSpec struct {
	Sidecars   []container `yaml:"initContainers"`
	Containers []container
	Volumes    []struct {
		Name      string
		ConfigMap *struct{} `yaml:"configMap"`
		Secret    struct {
			Name string      `yaml:"secretName"`
			Mode os.FileMode `yaml:"defaultMode"`
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   map[string]map[string]string `yaml:"valueFrom"`
	}
	Ports []struct {
		Name   string
		Number string `yaml:"containerPort"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	StartupProbe   probe `yaml:"startupProbe"`
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
}

type probe struct {
	Request struct{ Scheme, Port, Path string } `yaml:"httpGet"`
}

func readFile(t *testing.T, path ...string) []byte {
	content, err := os.ReadFile(filepath.Join(path...))
	require.NoError(t, err)
	return content
}

// readManifest returns the last object of each kind.
func readManifest(t *testing.T, name string) map[string]object {
	objects := map[string]object{}
	for decoder := yaml.NewDecoder(bytes.NewReader(readFile(t, repositoryRoot, "deploy/kubernetes", name))); ; {
		var decoded object
		err := decoder.Decode(&decoded)
		if errors.Is(err, io.EOF) {
			return objects
		}
		require.NoError(t, err)
		objects[decoded.Kind] = decoded
	}
}

// extractText returns the first group of pattern in a file of the repository.
func extractText(t *testing.T, path, pattern string) string {
	match := regexp.MustCompile(pattern).FindSubmatch(readFile(t, repositoryRoot, path))
	require.NotNil(t, match, "%s does not match %s", path, pattern)
	return string(match[1])
}

func runScript(t *testing.T, directory, script string) {
	command := exec.CommandContext(t.Context(), "bash", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// buildImage runs the Dockerfile's build command, and returns the executable.
func buildImage(t *testing.T) string {
	outputDirectory := t.TempDir()
	script := extractText(t, "deploy/Dockerfile", `(?s)RUN (CGO_ENABLED.*?)\n\n`)
	runScript(t, repositoryRoot, strings.ReplaceAll(script, "/output", outputDirectory))
	return filepath.Join(outputDirectory, "roamkv")
}

// createSecrets runs the manual's first step, and returns the files of each secret.
// The clients' certificate also has addresses.
func createSecrets(t *testing.T, addresses []string) map[string][]string {
	directory := t.TempDir()
	script := extractText(t, "docs/operations.md", "(?s)```sh\n(.*?)```")
	runScript(t, directory, strings.ReplaceAll(script, "DNS:localhost", "IP:"+strings.Join(addresses, ",IP:")))
	// Python verifies strictly from 3.13 on.
	runScript(t, directory, "openssl verify -x509_strict -CAfile server-ca.crt bundle/server.crt")
	secrets := map[string][]string{}
	for _, name := range []string{"roamkv-credentials", "roamkv-clients"} {
		for flag := range strings.FieldsSeq(extractText(t, "docs/operations.md", "kubectl create secret generic "+name+" (.*)")) {
			source := filepath.Join(directory, strings.TrimPrefix(flag, "--from-file="))
			entries, err := os.ReadDir(source)
			if err != nil {
				secrets[name] = append(secrets[name], source)
			}
			for _, entry := range entries {
				if !entry.IsDir() {
					secrets[name] = append(secrets[name], filepath.Join(source, entry.Name()))
				}
			}
		}
	}
	return secrets
}

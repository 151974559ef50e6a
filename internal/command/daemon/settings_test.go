package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/roamkv/roamkv"
)

func writeTestFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func loadSettings(t *testing.T, path string, arguments ...string) (Settings, error) {
	var settings Settings
	flags := settings.DefineFlags()
	require.NoError(t, flags.Parse(arguments))
	require.NoError(t, ApplyEnvironment(flags))
	err := ApplyFile(flags, path)
	return settings, err
}

func TestFlagsOverrideEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("ROAMKV_NAME", "environment")
	t.Setenv("ROAMKV_ZONE", "environment")
	t.Setenv("ROAMKV_JOIN", "a:1,b:2")
	path := writeTestFile(t, `
name = "file"
zone = "file"
join = ["c:3"]
data_dir = "data"
credentials_dir = "/etc/roamkv"
timeout = "2s"
max_memory_bytes = "1.5GiB"
pprof = true
log_level = "debug"
`)
	settings, err := loadSettings(t, path, "--name", "flag")
	require.NoError(t, err)
	require.Equal(t, roamkv.Config{
		Name: "flag", Zone: "environment", Join: []string{"a:1", "b:2"},
		DataDir: filepath.Join(filepath.Dir(path), "data"), CredentialsDir: "/etc/roamkv",
		ListenAddress: roamkv.DefaultListenAddress, Timeout: 2 * time.Second, IdleRelease: time.Minute,
		MaxMemoryBytes: 3 << 29, GracePeriod: 45 * time.Second,
	}, settings.Node)
	require.True(t, settings.Server.EnablePprof)
	require.Equal(t, slog.LevelDebug, settings.LogLevel)
}

func TestFilesFromWindowsAreRead(t *testing.T) {
	encodeUTF16 := func(text string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		return encoded
	}
	for _, encode := range []func(string) string{func(text string) string { return "\ufeff" + text }, encodeUTF16} {
		settings, err := loadSettings(t, writeTestFile(t, encode("zone = \"zürich\"\r\njoin = [\r\n\"a:1\",\r\n]\r\n")))
		require.NoError(t, err)
		require.Equal(t, "zürich", settings.Node.Zone)
		require.Equal(t, []string{"a:1"}, settings.Node.Join)
	}
}

func TestMistakesInFileAreNamed(t *testing.T) {
	for content, expected := range map[string]string{
		`datadir = "x"`:               `key "datadir": unknown setting`,
		`data-dir = "x"`:              "must be spelled data_dir",
		"[node]\nname = \"x\"":        "the file has no tables",
		"timeout = 5":                 `key "timeout": the value 5 has the wrong type`,
		`timeout = "5"`:               "missing unit",
		`max_memory_bytes = "1,5GiB"`: "expected a positive size",
		"max_memory_bytes = -1":       "expected a positive size",
		"join = [1]":                  "must be a quoted string",
		"name =\u00a0\"edge\"":        `U+00A0 '\u00a0'`,
		"\n\u00a0name = \"edge\"":     `U+00A0 '\u00a0'`,
		"name = \"zürich\"\u00a0":     `U+00A0 '\u00a0'`,
		"name = “edge”":               `U+201C '“'`,
		"\nname = edge":               "file:2:8:",
		"zone = \"z\xfcrich\"":        "UTF-8",
	} {
		_, err := loadSettings(t, writeTestFile(t, content))
		require.ErrorContains(t, err, expected)
	}
}

func TestRemovedSettingsNameTheirReplacements(t *testing.T) {
	for key, expected := range map[string]string{
		"confirm_reads":    "lease_reads",
		"max_key_bytes":    "--max-key-bytes to 'roamkv configure'",
		"max_record_bytes": "--max-record-bytes to 'roamkv configure'",
	} {
		t.Run(key, func(t *testing.T) {
			for _, value := range []string{"true", "2048", `"2KiB"`} {
				_, err := loadSettings(t, writeTestFile(t, key+" = "+value))
				require.ErrorContains(t, err, expected)
			}
			flag := "--" + strings.ReplaceAll(key, "_", "-")
			for _, arguments := range [][]string{{flag}, {flag, "2KiB"}, {flag + "=2KiB"}} {
				require.ErrorContains(t, new(Settings).DefineFlags().Parse(arguments), expected)
			}
			t.Setenv(EnvironmentPrefix+strings.ToUpper(key), "2048")
			require.ErrorContains(t, ApplyEnvironment(new(Settings).DefineFlags()), expected)
		})
	}
}

func TestResolveNamesSettings(t *testing.T) {
	credentialsDir := t.TempDir()
	require.NoError(t, roamkv.CreateCredentials(credentialsDir))
	for argument, expected := range map[string]string{
		"--data-dir=":                                    "data-dir is required",
		"--credentials-dir=" + t.TempDir():               "credentials-dir: read credentials",
		"--join=host":                                    `join has "host"`,
		"--listen-address=0.0.0.0:7400":                  "advertise-address: peers cannot dial",
		"--client-address=0.0.0.0:7401":                  "requires a password and a TLS certificate",
		"--http-address=127.0.0.1:7400":                  `http-address: "127.0.0.1:7400" is already`,
		"--http-address=0.0.0.0:7402":                    "requires a password and a TLS certificate",
		"--password-file=" + writeTestFile(t, "\n"):      "one or two lines",
		"--password-file=" + writeTestFile(t, "a\nb\nc"): "one or two lines",
		"--drain-timeout=1s":                             "must exceed drain-period",
		"--log-format=xml":                               "must be text or json",
	} {
		settings, err := loadSettings(t, os.DevNull, "--data-dir=data", "--credentials-dir="+credentialsDir, argument)
		require.NoError(t, err)
		require.ErrorContains(t, settings.Resolve(), expected)
	}
}

func TestEverySettingIsDocumented(t *testing.T) {
	document, err := os.ReadFile("../../../docs/configuration.md")
	require.NoError(t, err)
	new(Settings).DefineFlags().VisitAll(func(flag *pflag.Flag) {
		require.Equal(t, !flag.Hidden, strings.Contains(string(document), "| `"+formatKey(flag.Name)+"` |"), flag.Name)
	})
}

func TestZeroDurationNeverSelectsDefault(t *testing.T) {
	settings, err := loadSettings(t, writeTestFile(t, `
drain_delay = "0s"
drain_period = "0s"
grace_period = "0s"
idle_release = "0s"
timeout = "0s"
`))
	require.NoError(t, err)
	require.Equal(t, time.Nanosecond, settings.Node.DrainDelay)
	require.Equal(t, time.Nanosecond, settings.Node.DrainPeriod)
	for _, setting := range []string{"grace-period", "idle-release", "timeout"} {
		require.ErrorContains(t, settings.Resolve(), setting+": 0s must be positive")
	}
}

package config_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/config"
)

// addressList is named, because kong treats named and unnamed slices differently.
type addressList []string

type settings struct {
	Name         string `required:""`
	Store        addressList
	Members      map[string]string `mapsep:"," notempty:""`
	Listen       netip.AddrPort
	Port         uint16
	Capacity     int64
	ResumeWindow time.Duration `default:"30s"`
}

type commandLine struct {
	Server struct {
		File     config.File `embed:""`
		Settings settings    `embed:""`
	} `cmd:""`
	Token struct{ Name string } `cmd:""`
}

func parseArguments(arguments ...string) (parsed commandLine, err error) {
	_, err = kong.Must(&parsed, config.BindEnvironment()).Parse(arguments)
	return parsed, err
}

func writeFile(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestEquivalentFilesGiveTheSameSettings(t *testing.T) {
	const clean = "name: 007\nstore: [a:1, b:2]\nmembers:\n  a: a:3\n  b: b:4\nlisten: '[::1]:80'\nresume-window: 1m\n"
	expected := settings{
		Name: "007", Store: []string{"a:1", "b:2"}, Members: map[string]string{"a": "a:3", "b": "b:4"},
		Listen: netip.MustParseAddrPort("[::1]:80"), ResumeWindow: time.Minute,
	}
	for _, text := range []string{
		clean,
		"\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n\r\n"),
		"---\n" + clean + "---\n",
		strings.NewReplacer("resume-window", "resume_window", "[a:1, b:2]", "a:1,b:2").Replace(clean),
	} {
		parsed, err := parseArguments("server", "--config", writeFile(t, text))
		require.NoError(t, err, text)
		assert.Equal(t, expected, parsed.Server.Settings, text)
	}
}

func TestFlagOverridesEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("RSFU_CONFIG", writeFile(t, "name: file\nstore: file\nresume-window: 1s"))
	t.Setenv("RSFU_NAME", "environment")
	t.Setenv("RSFU_RESUME_WINDOW", "2s")
	parsed, err := parseArguments("server", "--name", "flag")
	require.NoError(t, err)
	assert.Equal(t, settings{Name: "flag", Store: []string{"file"}, ResumeWindow: 2 * time.Second}, parsed.Server.Settings)
}

func TestCommandWithoutFileIgnoresTheEnvironment(t *testing.T) {
	t.Setenv("RSFU_CONFIG", "missing.yaml")
	t.Setenv("RSFU_NAME", "node-1")
	parsed, err := parseArguments("token")
	require.NoError(t, err)
	assert.Empty(t, parsed.Token.Name)
}

func TestErrorNamesTheLineAndKey(t *testing.T) {
	for text, expected := range map[string]string{
		"name: a\nlisen: b":     `node.yaml: line 2: unknown key "lisen"`,
		"config: other.yaml":    `line 1: unknown key "config"`,
		"name: a\nname: b":      `line 2: duplicate key "name"`,
		"resume-window: 30":     `line 1: resume-window: expected duration but got "30"`,
		"listen: localhost":     "line 1: listen: ",
		"name:":                 "line 1: name: value is missing",
		"name: [a, b]":          "line 1: name: value has the unexpected YAML type !!seq",
		"store: [[a]]":          "line 1: store: ",
		"name=a":                "line 1: expected one document",
		"name: a\n---\nname: b": "line 3: expected one document",
		"# only a comment":      "missing flags: --name",
	} {
		_, err := parseArguments("server", "--config", writeFile(t, text))
		assert.ErrorContains(t, err, expected)
	}
}

func TestErrorNamesTheVariable(t *testing.T) {
	t.Setenv("RSFU_RESUME_WINDOW", "30")
	_, err := parseArguments("server", "--config", writeFile(t, "name: a\nresume-window: 1s"))
	assert.ErrorContains(t, err, `RSFU_RESUME_WINDOW="30"`)
}

func TestEmptyVariableDoesNotOverrideTheFile(t *testing.T) {
	t.Setenv("RSFU_STORE", "")
	path := writeFile(t, "name: a\nstore: b")
	_, err := parseArguments("server", "--config", path)
	require.ErrorContains(t, err, "RSFU_STORE is empty, but "+path+" sets store")

	_, err = parseArguments("server", "--config", path, "--store", "c")
	require.NoError(t, err)
	_, err = parseArguments("server", "--config", writeFile(t, "name: a"))
	require.NoError(t, err)
}

func TestEmptyFlagDoesNotOverrideTheFile(t *testing.T) {
	path := writeFile(t, "name: a")
	_, err := parseArguments("server", "--config", path, "--name=")
	require.ErrorContains(t, err, "--name is empty, but "+path+" sets it")
}

func TestAmbiguousValueIsRefusedFromEverySource(t *testing.T) {
	for _, test := range []struct{ key, value, expected string }{
		{"members", "", "value is empty"},
		{"members", "a=a:1,b=b:1,a=c:1", `duplicate name "a"`},
		{"port", "0100", `leading zero but got "0100"`},
		{"capacity", "012000", `leading zero but got "012000"`},
	} {
		t.Run(test.expected, func(t *testing.T) {
			_, err := parseArguments("server", "--name=a", "--"+test.key, test.value)
			require.ErrorContains(t, err, test.expected)
			_, err = parseArguments("server", "--name=a", "--config", writeFile(t, test.key+": '"+test.value+"'"))
			require.ErrorContains(t, err, test.expected)
			require.ErrorContains(t, err, "line 1: "+test.key)
			t.Setenv("RSFU_"+strings.ToUpper(test.key), test.value)
			_, err = parseArguments("server", "--name=a")
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestRepeatedFlagDoesNotRepeatAName(t *testing.T) {
	_, err := parseArguments("server", "--name=a", "--members=a=a:1", "--members=a=b:1")
	require.ErrorContains(t, err, `duplicate name "a"`)
}

func TestUnambiguousValuesAreAccepted(t *testing.T) {
	t.Setenv("RSFU_MEMBERS", "a=environment:1")
	parsed, err := parseArguments("server", "--config", writeFile(t, "name: a\nmembers: {a: 'file:1'}"),
		"--members=a=a:1", "--members=b=b:1", "--port=0", "--capacity=12_000", "--resume-window=010s")
	require.NoError(t, err)
	expected := settings{Name: "a", Members: map[string]string{"a": "a:1", "b": "b:1"}, Capacity: 12_000, ResumeWindow: 10 * time.Second}
	assert.Equal(t, expected, parsed.Server.Settings)
}

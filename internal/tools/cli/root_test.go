package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// runCommandLine runs a command line whose words have no spaces.
func runCommandLine(t *testing.T, commandLine string) (stdout, stderr string, exitCode int) {
	t.Helper()
	var output, errorOutput strings.Builder
	exitCode = Run(t.Context(), strings.Fields(commandLine), strings.NewReader(""), &output, &errorOutput)
	return output.String(), errorOutput.String(), exitCode
}

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	for pending := []*cobra.Command{newRootCommand()}; len(pending) > 0; pending = pending[1:] {
		command := pending[0]
		pending = append(pending, command.Commands()...)
		if command.Short == "" || !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s lacks a summary or an example", command.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", " ")) {
			line, _, _ = strings.Cut(line, " >")
			if arguments, isInvocation := strings.CutPrefix(strings.TrimSpace(line), "tidemark "); isInvocation {
				if _, stderr, exitCode := runCommandLine(t, arguments+" --help"); exitCode != exitSuccess {
					t.Errorf("example %q: %s", line, stderr)
				}
			}
		}
	}
}

// Each of these is refused before anything is started, written or dialed.
func TestUsageErrors(t *testing.T) {
	t.Chdir(t.TempDir())
	for commandLine, expectedText := range map[string]string{
		"gte":                                "Did you mean",
		"certs create":                       `unknown command "create"`,
		"certs create-client a --role node":  "reader, writer, admin",
		"get":                                "missing argument KEY",
		"get a --route far":                  "nearest_only",
		"get a --staleness 3":                "missing unit",
		"get a --timestamp yesterday":        "RFC 3339",
		"get a --staleness 3s --timestamp 5": "staleness timestamp",
		"get a b --raw":                      "one key",
		"get ? --encoding base64":            "not base64",
		"get a --host http://127.0.0.1:7400": "HOST:PORT",
		"get a --host 127.0.0.1:port":        "HOST:PORT",
		"get a --timeout 0s":                 "must be positive",
		"get a --token secret":               "need --certs-dir",
		"put a":                              "--value-file",
		"put a b c":                          `unexpected argument "c"`,
		"put a b --max-timestamp 0":          "--max-timestamp 0",
		"scan --limit -1":                    "--limit",
		"export - --timestamp 1799218732":    "looks like Unix seconds",
		"export - --timestamp 17":            "in the year 1970",
		"drain east":                         `node ID "east"`,
		"init --split-keys -":                "no keys",
		"start --memory lots":                "512MiB",
		"start --close-interval 5s":          "3s-old reads",
		"start --listen 7400":                "HOST:PORT",
		"demo 9":                             `unexpected argument "9"`,
		"demo --nodes 0":                     "--nodes is 0",
		"demo --ranges 0 --keys -1":          "--keys is -1",
		"demo --round-trips 1ms,2ms":         "2 values",
		"demo --round-trips -1ms":            "--round-trips",
		"demo --retention 1s":                "--retention 1s",
		"demo --value-size 2000000":          "--value-size is 2000000",
		"version --\x1b[2J":                  `\x1b[2J`,
	} {
		stdout, stderr, exitCode := runCommandLine(t, commandLine)
		if exitCode != exitUsage || stdout != "" || !strings.Contains(stderr, expectedText) || strings.Contains(stderr, "secret") {
			t.Errorf("%q: exit code %d, output %q, error %q; expected %q", commandLine, exitCode, stdout, stderr, expectedText)
		}
	}
}

func TestEnvironmentSuppliesFlags(t *testing.T) {
	t.Setenv("TIDEMARK_JSON", "true")
	if stdout, _, _ := runCommandLine(t, "version"); !strings.Contains(stdout, `"go_version"`) {
		t.Errorf("TIDEMARK_JSON had no effect: %q", stdout)
	}
	if stdout, _, _ := runCommandLine(t, "version --json=false"); !strings.HasPrefix(stdout, "tidemark ") {
		t.Errorf("TIDEMARK_JSON overrode the command line: %q", stdout)
	}
	t.Setenv("TIDEMARK_JSON", "perhaps")
	if _, stderr, exitCode := runCommandLine(t, "version"); exitCode != exitUsage || !strings.Contains(stderr, "TIDEMARK_JSON") {
		t.Errorf("exit code %d, error %q", exitCode, stderr)
	}
	t.Setenv("TIDEMARK_TOKEN", "tdm_secret")
	if stdout, _, _ := runCommandLine(t, "get --help"); strings.Contains(stdout, "tdm_secret") {
		t.Error("the help text shows the token")
	}
}

func TestShellCompletion(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"completion bash":                  "__start_tidemark",
		"__complete trans":                 "transfer-lease",
		"__complete get k --route nearest": "nearest_only",
	} {
		if stdout, _, _ := runCommandLine(t, commandLine); !strings.Contains(stdout, expected) {
			t.Errorf("%q printed no %q", commandLine, expected)
		}
	}
}

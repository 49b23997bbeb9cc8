package cli

import (
	"strings"
	"testing"
)

// invalidHostFlag keeps a command that accepts its other flags from dialing.
const invalidHostFlag = " --host 127.0.0.1:port"

func TestEmptyConditionsAreRefused(t *testing.T) {
	for _, test := range []struct{ variable, commandLine string }{
		{"TIDEMARK_IF_TIMESTAMP", "put a b"},
		{"TIDEMARK_MAX_TIMESTAMP", "delete a"},
		{"TIDEMARK_REQUEST_ID", "put a b"},
		{"TIDEMARK_MIN_TIMESTAMP", "get a"},
		{"TIDEMARK_TIMESTAMP", "export -"},
	} {
		t.Run(test.variable, func(t *testing.T) {
			t.Setenv(test.variable, "")
			if _, stderr, exitCode := runCommandLine(t, test.commandLine+invalidHostFlag); exitCode != exitUsage || !strings.Contains(stderr, test.variable) {
				t.Errorf("exit code %d, error %q", exitCode, stderr)
			}
		})
	}
	if _, stderr, exitCode := runCommandLine(t, "put a b --request-id="+invalidHostFlag); exitCode != exitUsage || !strings.Contains(stderr, "--request-id") {
		t.Errorf("exit code %d, error %q", exitCode, stderr)
	}
	t.Setenv("TIDEMARK_JSON", "")
	if _, stderr, exitCode := runCommandLine(t, "version"); exitCode != exitSuccess {
		t.Errorf("an empty TIDEMARK_JSON gave exit code %d, error %q", exitCode, stderr)
	}
}

package cli

import (
	"strings"
	"testing"
)

func TestRepeatedFlagsThatSelectDataAreRefused(t *testing.T) {
	for _, commandLine := range []string{
		"import - --dry-run --value-column a --value-column b",
		"import - --dry-run --key-prefix a --key-prefix b",
		"export --prefix a --prefix b",
	} {
		if _, stderr, exitCode := runCommandLine(t, commandLine); exitCode != exitUsage || !strings.Contains(stderr, `the flag is already "a"`) {
			t.Errorf("%s: exit code %d and %q, expected a usage error that names the first value", commandLine, exitCode, stderr)
		}
	}
}

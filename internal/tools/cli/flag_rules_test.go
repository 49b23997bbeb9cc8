package cli

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// commandLineOnlyFlags are the only flags without a variable.
var commandLineOnlyFlags = []string{
	"decommission --region", "delete-range --all", "delete-range --end", "delete-range --prefix", "delete-range --start", "unsplit --all", "unsplit --prefix",
	"restore --end", "restore --start",
}

// selectorNames are the names of flags that select keys, nodes or a position. An empty value of one must be refused, except in readOnlySelectors.
var (
	selectorNames     = strings.Fields("prefix start end cursor cursor-file")
	readOnlySelectors = []string{
		"aggregate --end", "aggregate --prefix", "aggregate --start",
		"count --end", "count --prefix", "count --start", "export --end", "export --prefix", "export --start", "ranges --start",
		"scan --end", "scan --prefix", "scan --start", "watch --end", "watch --prefix", "watch --start",
	}
)

// runForEachFlag runs test for every flag of every command. parse returns that flag after a new command has parsed arguments and the environment.
func runForEachFlag(t *testing.T, test func(t *testing.T, name string, flag *pflag.Flag, parse func(arguments ...string) (*pflag.Flag, error))) {
	t.Helper()
	for pending := []*cobra.Command{newRootCommand()}; len(pending) > 0; pending = pending[1:] {
		pending = append(pending, pending[0].Commands()...)
		path := strings.Fields(pending[0].CommandPath())[1:]
		pending[0].Flags().VisitAll(func(flag *pflag.Flag) {
			name := strings.Join(path, " ") + " --" + flag.Name
			t.Run(name, func(t *testing.T) {
				test(t, name, flag, func(arguments ...string) (*pflag.Flag, error) {
					command, _, err := newRootCommand().Find(path)
					testkit.RequireNoError(t, err)
					command.InitDefaultHelpFlag()
					if err = command.ParseFlags(arguments); err == nil {
						err = completeFlags(command, arguments)
					}
					return command.Flags().Lookup(flag.Name), err
				})
			})
		})
	}
}

func hasErrorText(err error, text string) bool {
	return err != nil && strings.Contains(err.Error(), text)
}

func TestEveryFlagHasAVariableUnlessItSelectsWhatIsRemoved(t *testing.T) {
	runForEachFlag(t, func(t *testing.T, name string, flag *pflag.Flag, parse func(...string) (*pflag.Flag, error)) {
		variable := getVariableName(flag.Name)
		t.Setenv(variable, "1")
		parsed, err := parse()
		if isApplied := parsed.Changed || hasErrorText(err, variable); isApplied == slices.Contains(commandLineOnlyFlags, name) {
			t.Errorf("%s is applied: %t", variable, isApplied)
		}
	})
}

func TestNoFlagTakesTheNextFlagForItsValue(t *testing.T) {
	runForEachFlag(t, func(t *testing.T, _ string, flag *pflag.Flag, parse func(...string) (*pflag.Flag, error)) {
		if parsed, err := parse("--"+flag.Name, "--help=false"); flag.NoOptDefVal == "" && parsed.Changed && !hasErrorText(err, "has no value") {
			t.Errorf("the value is %q, with error %v", parsed.Value, err)
		}
		if _, err := parse("--" + flag.Name + "=--help"); hasErrorText(err, "has no value") {
			t.Errorf("a value after = is refused: %v", err)
		}
	})
}

func TestEmptySelectorsAreRefused(t *testing.T) {
	runForEachFlag(t, func(t *testing.T, name string, flag *pflag.Flag, parse func(...string) (*pflag.Flag, error)) {
		if !slices.Contains(selectorNames, flag.Name) || slices.Contains(readOnlySelectors, name) {
			return
		}
		for _, value := range []string{"", "\r", "\r\n"} {
			if _, err := parse("--"+flag.Name, value); !hasErrorText(err, "is empty") {
				t.Errorf("the value %q has error %v; call refuseEmptyFlags", value, err)
			}
			t.Setenv(getVariableName(flag.Name), value)
			if _, err := parse(); !hasErrorText(err, "is empty") && !slices.Contains(commandLineOnlyFlags, name) {
				t.Errorf("the variable %q has error %v", value, err)
			}
		}
	})
}

// recordRequests runs commandLine against a node that refuses every call, and returns the requests.
func recordRequests(t *testing.T, commandLine string) (requests []any, stderr string, exitCode int) {
	t.Helper()
	var mutex sync.Mutex
	address := startMockNode(t, &restartedNode{}, grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		request := &tidemarkv1.DecommissionRequest{}
		err := stream.RecvMsg(request)
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, request)
		return status.Errorf(codes.PermissionDenied, "recorded, with error %v", err)
	}), grpc.UnaryInterceptor(func(_ context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, request)
		return nil, status.Error(codes.PermissionDenied, "recorded")
	}))
	_, stderr, exitCode = runCommandLine(t, commandLine+" --timeout 5m --host "+address)
	mutex.Lock()
	defer mutex.Unlock()
	return requests, stderr, exitCode
}

func TestDecommissionIgnoresTheRegionOfTheEnvironment(t *testing.T) {
	t.Setenv("TIDEMARK_REGION", "us-east")
	for _, commandLine := range []string{"decommission 3", "decommission 3 --cancel"} {
		requests, stderr, _ := recordRequests(t, commandLine)
		if len(requests) != 1 {
			t.Fatalf("%q sent %v: %s", commandLine, requests, stderr)
		}
		if request, _ := requests[0].(*tidemarkv1.DecommissionRequest); request.GetNodeId() != 3 {
			t.Errorf("%q sent %T %v, expected a request for node 3", commandLine, requests[0], requests[0])
		}
	}
}

func TestAmbiguousRemovalSendsNoRequest(t *testing.T) {
	for _, test := range []struct{ variable, value, commandLine, expectedText string }{
		{"TIDEMARK_END", "b", "delete-range --start a", "TIDEMARK_END"},
		{"TIDEMARK_END", "", "delete-range --start a", "TIDEMARK_END"},
		{"TIDEMARK_START", "a", "delete-range --end b", "TIDEMARK_START"},
		{"TIDEMARK_PREFIX", "b", "delete-range --all", "TIDEMARK_PREFIX"},
		{"TIDEMARK_ALL", "true", "unsplit", "expected one of"},
		{"TIDEMARK_REGION", "us-east", "decommission", "NODE_ID"},
		{"TIDEMARK_REGION", "us-east", "decommission 3 --region eu-west", "unexpected argument"},
		{"TIDEMARK_REGION", "us-east", "decommission --region eu-west --region us-west", "only one value"},
		{"TIDEMARK_ENCODING", "text", "delete-range --start --end=c", "has no value"},
	} {
		t.Run(test.commandLine, func(t *testing.T) {
			t.Setenv(test.variable, test.value)
			if requests, stderr, exitCode := recordRequests(t, test.commandLine); len(requests) > 0 || exitCode != exitUsage || !strings.Contains(stderr, test.expectedText) {
				t.Errorf("sent %v, with exit code %d and %q; expected a usage error with %q", requests, exitCode, stderr, test.expectedText)
			}
		})
	}
}

func TestArgumentsReplaceTheVariablesOfTheirFlags(t *testing.T) {
	for variable, commandLine := range map[string]string{"TIDEMARK_FILE": "commit put a b", "TIDEMARK_START": "scan a", "TIDEMARK_END": "count a"} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, "unused")
			requests, stderr, _ := recordRequests(t, commandLine)
			if len(requests) != 1 || strings.Contains(requests[0].(interface{ String() string }).String(), "unused") {
				t.Errorf("%q sent %v: %s", commandLine, requests, stderr)
			}
		})
	}
}

package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/recovery"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

// fakeSurvivors is three recovered nodes with one range, which refuses writes until copiedAt.
type fakeSurvivors struct {
	recovery.Endpoints
	outcome  *recovery.Outcome
	copiedAt time.Time
}

func (f *fakeSurvivors) Inspect(address string, _ bool) (*recovery.Report, error) {
	records := []meta.NodeRecord{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}, {ID: 3, Address: "c"}}
	report := &recovery.Report{View: &system.View{Nodes: records}, Outcome: f.outcome}
	report.NodeID = records[slices.IndexFunc(records, func(record meta.NodeRecord) bool { return record.Address == address })].ID
	report.Self.Address = address
	descriptor := &meta.Descriptor{RangeID: 1, Replicas: []meta.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}}}
	report.Store.Replicas = []store.ReplicaInventory{{Applied: store.RangeCopy{Info: meta.RangeInfo{Descriptor: descriptor}}, RefusesWrites: time.Now().Before(f.copiedAt)}}
	return report, nil
}

func (f *fakeSurvivors) RemoveOutcome(string, meta.ClusterGeneration) error {
	f.outcome = nil
	return nil
}

func (*fakeSurvivors) RunAll(count int, task func(index int)) {
	for index := range count {
		task(index)
	}
}

func TestRecoverIsUnfinishedUntilTheRangesTakeWrites(t *testing.T) {
	for name, test := range map[string]struct {
		cancelDelay time.Duration
		expectedErr error
	}{
		"interrupted": {writableStallTimeout / 2, context.Canceled},
		"stalled":     {time.Hour, client.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.RunInBubble(t, func(t *testing.T) {
				t.Helper()
				survivors := &fakeSurvivors{outcome: &recovery.Outcome{Generation: 1}, copiedAt: time.Now().Add(2 * time.Hour)}
				finishRecovery := func(ctx context.Context) error {
					coordinator, err := recovery.NewCoordinator(survivors, 1, recovery.Request{Addresses: []string{"a"}})
					testkit.RequireNoError(t, err)
					run := &recoverRun{isConfirmed: true, command: &cobra.Command{}}
					run.command.SetContext(ctx)
					run.command.SetOut(io.Discard)
					run.command.SetErr(io.Discard)
					return run.runCoordinator(coordinator)
				}
				ctx, cancel := context.WithCancel(t.Context())
				defer time.AfterFunc(test.cancelDelay, cancel).Stop()
				if err := finishRecovery(ctx); !errors.Is(err, test.expectedErr) {
					t.Errorf("the first run has error %v, expected %v", err, test.expectedErr)
				}
				if survivors.outcome != nil {
					t.Error("the survivors keep the printed outcome, which a later recovery would report as its own")
				}
				survivors.copiedAt = time.Now().Add(writableStallTimeout / 2)
				testkit.RequireNoError(t, finishRecovery(t.Context()))
				if remaining := time.Until(survivors.copiedAt); remaining > 0 || survivors.outcome != nil {
					t.Errorf("the rerun returned %v before the copy and left outcome %v, expected it to wait and remove the outcome", remaining, survivors.outcome)
				}
			})
		})
	}
}

// fakePartialSurvivors is fakeSurvivors without a process at the address of node 3.
type fakePartialSurvivors struct{ fakeSurvivors }

func (f *fakePartialSurvivors) Inspect(address string, isAnswerExpected bool) (*recovery.Report, error) {
	if address == "c" {
		return nil, errors.Join(recovery.ErrNoNode, &rpcclient.ConnectError{Reason: "connection refused"})
	}
	return f.fakeSurvivors.Inspect(address, isAnswerExpected)
}

func TestRecoverNamesTheFlagsForANodeThatDoesNotAnswer(t *testing.T) {
	_, err := recovery.NewCoordinator(&fakePartialSurvivors{}, 1, recovery.Request{Addresses: []string{"a"}})
	if !errors.Is(err, recovery.ErrUnnamedNode) {
		t.Fatalf("the error is %v, expected ErrUnnamedNode", err)
	}
	var stderr strings.Builder
	command := &cobra.Command{}
	command.SetErr(&stderr)
	if reportError(command, err); !strings.Contains(stderr.String(), "--lost-nodes") || strings.Contains(stderr.String(), "--host") {
		t.Errorf("the output is %q, expected a hint with --lost-nodes and without --host", &stderr)
	}
}

package backup

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/server/backupservice"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	controlv1 "github.com/tidemark-db/tidemark/proto/tidemark/control/v1"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

func TestKnownIssueMissingMountOfOneNodeFailsATask(t *testing.T) {
	unmounted, mounted := &rpcclient.Client{}, &rpcclient.Client{}
	cluster := &Cluster{
		topology: &tidemarkv1.Topology{Nodes: []*tidemarkv1.Node{{Id: 1, Address: "first", IsLive: true}, {Id: 2, Address: "second", IsLive: true}}},
		nodes:    map[string]*nodeState{"first": {client: unmounted}, "second": {client: mounted}},
	}
	service := backupservice.New(backupservice.Config{NodeID: 1})
	source := &controlv1.BackupSource{ChainId: "chain", Location: &controlv1.BackupLocation{Directory: filepath.Join(t.TempDir(), "mount")}}
	violation := cluster.runTask(t.Context(), func(node *rpcclient.Client) (err error) {
		if node == unmounted {
			_, err = service.VerifySegments(t.Context(), &controlv1.VerifySegmentsRequest{Source: source})
		}
		return err
	})
	if violation != nil && !strings.Contains(violation.Error(), "node 1 does not find the command's backup") {
		t.Fatalf("the task fails with %v, expected the missing directory of node 1", violation)
	}
	testkit.RequireKnownIssue(t, violation)
}

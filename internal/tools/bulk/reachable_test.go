package bulk

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/kv/coverage"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// exportFromNode dials only the given node, and returns the rows of a complete export.
func exportFromNode(t *testing.T, node *localcluster.Process, prefix []byte) ([]string, ExportResult, error) {
	t.Helper()
	ctx, address := clustertest.NewContext(t), node.GetNode().Address
	database, err := client.Dial(ctx, client.Config{Addresses: []string{address}})
	if err != nil {
		return nil, ExportResult{}, err
	}
	defer database.Close()
	var output bytes.Buffer
	result, err := ExportReachable(ctx, database, &output, ReachableOptions{Prefix: prefix, MaxStaleness: time.Hour, Node: rpcclient.Config{Address: address}})
	if err != nil {
		return nil, result, err
	}
	rows, err := readAll(&output, InputOptions{})
	testkit.RequireNoError(t, err)
	return rows, result, nil
}

// chooseSurvivors returns the two nodes of the region that has a node outside the system group.
func chooseSurvivors(t *testing.T, cluster *localcluster.Cluster) (nonMember, member *localcluster.Process) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		database, err := cluster.Dial(clustertest.NewContext(t), localcluster.RegionUSEast)
		testkit.RequireNoError(t, err)
		defer database.Close()
		nonMembers := slices.DeleteFunc(slices.Clone(database.GetTopology().GetNodes()), (*tidemarkv1.Node).GetIsSystemMember)
		if len(nonMembers) != 1 {
			return errors.New("the system group does not have five members")
		}
		nonMember = cluster.FindProcess(meta.NodeID(nonMembers[0].GetId()))
		return nil
	})
	for _, process := range cluster.ListProcesses() {
		if process != nonMember && process.GetNode().Region == nonMember.GetNode().Region {
			member = process
		}
	}
	return nonMember, member
}

// findOwnKey returns the key of a sample row that node has a replica of.
func findOwnKey(t *testing.T, node *localcluster.Process) []byte {
	t.Helper()
	connection, err := node.NewRPCClient()
	testkit.RequireNoError(t, err)
	defer connection.Close()
	page, err := connection.Directory.ListReplicas(clustertest.NewContext(t), &tidemarkv1.ListReplicasRequest{})
	testkit.RequireNoError(t, err)
	return page.GetReplicas()[1].GetStart()
}

func TestLastRegionExportsItsData(t *testing.T) {
	t.Parallel()
	cluster, database := startCluster(t, localcluster.Config{NodeCount: 6, Sample: localcluster.Sample{RangeCount: 40, KeyCount: 2000}})
	nonMember, member := chooseSurvivors(t, cluster)
	// All other ranges are idle, and have their last write before this one.
	putRow(t, database, []byte("shipment/0000000007"), []byte("delivered"))
	expected := scanAll(t, database)
	exportAll := func() error {
		rows, _, err := exportFromNode(t, nonMember, nil)
		if err == nil && !slices.Equal(rows, expected) {
			err = errors.New("the export lacks the last write")
		}
		return err
	}
	clustertest.WaitUntil(t, exportAll)
	checkCommand(t, cluster, 0, "Exported 2,000 rows at timestamp 1", "export", "-", "--max-staleness", "1h")

	const maxLoss = 3 * time.Second
	time.Sleep(maxLoss)
	for _, process := range cluster.ListProcesses() {
		if process != member {
			testkit.RequireNoError(t, process.Kill())
		}
	}
	testkit.RequireNoError(t, member.Stop(clustertest.NewContext(t)))
	testkit.RequireNoError(t, nonMember.Restart())

	// One survivor holds half of the ranges, and no copy of the range directory.
	var err error
	clustertest.WaitUntil(t, func() error {
		if _, _, err = exportFromNode(t, nonMember, nil); err != nil && !strings.Contains(err.Error(), "no reachable node has a replica") {
			return err
		}
		return nil
	})
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), `up to "shipment/`) || !strings.Contains(err.Error(), member.GetNode().Address) {
		t.Errorf("without the other survivor the error is %v, expected the missing spans and the unreachable nodes", err)
	}
	key := findOwnKey(t, nonMember)
	if rows, _, err := exportFromNode(t, nonMember, key); err != nil || len(rows) != 1 || !slices.Contains(expected, rows[0]) {
		t.Errorf("the export of key %q has the rows %q and error %v, expected its row", key, rows, err)
	}

	// The other survivor returns at an address that no node record has. The cluster has reserved that port.
	oldAddress := netip.MustParseAddrPort(member.GetNode().Address)
	newAddress := netip.AddrPortFrom(oldAddress.Addr(), oldAddress.Port()+50)
	testkit.RequireNoError(t, member.Restart("--listen", newAddress.String(), "--join", nonMember.GetNode().Address))
	var rows []string
	var result ExportResult
	clustertest.WaitUntil(t, func() (err error) { rows, result, err = exportFromNode(t, nonMember, nil); return err })
	if !slices.Equal(rows, expected) || len(result.UnreachableNodes) != 4 {
		t.Errorf("the export has %d rows and the result %+v, expected all %d rows and 4 unreachable nodes", len(rows), result, len(expected))
	}
}

func TestExportRefusesAnIncompleteOrOldSnapshot(t *testing.T) {
	const second = client.Timestamp(time.Second)
	left, right := meta.Span{End: []byte("m")}, meta.Span{Start: []byte("m")}
	for expected, replicas := range map[string][]coverage.Replica{
		"with --prefix:\n  from \"m\" to the end":      {{Span: left, Closed: 100 * second}},
		`has closed a timestamp for the keys from "m"`: {{Span: left, Closed: 100 * second}, {Span: right}},
		`which other ranges have collected`:            {{Span: left, Closed: 100 * second, Threshold: 99 * second}, {Span: right, Closed: 98 * second}},
		`is 11s old, above --max-staleness 10s`:        {{Span: left, Closed: 89 * second}, {Span: right, Closed: 100 * second}},
		`the oldest keys are from "" up to "m"`:        {{Span: left, Closed: second}, {Span: right, Closed: 100 * second}},
	} {
		covered := coverage.Compute(meta.Span{}, replicas)
		if requestErr := checkCoverage(&covered, 100*second, 10*time.Second); requestErr == nil || !strings.Contains(requestErr.Message, expected) {
			t.Errorf("the error is %v, expected %q", requestErr, expected)
		}
	}
}

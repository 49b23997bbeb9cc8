package bulk

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
)

func TestExportFailsAcrossARecovery(t *testing.T) {
	t.Parallel()
	cluster, database := startCluster(t, localcluster.Config{NodeCount: 3, Sample: localcluster.Sample{RangeCount: 60, KeyCount: 600}})
	ctx, survivor := clustertest.NewContext(t), cluster.FindProcess(1)
	reachable := ReachableOptions{MaxStaleness: time.Hour, Node: rpcclient.Config{Address: survivor.GetNode().Address}}
	exports := []func(*client.Client, io.Writer) (ExportResult, error){
		func(database *client.Client, output io.Writer) (ExportResult, error) {
			return Export(ctx, database, output, ExportOptions{})
		},
		func(database *client.Client, output io.Writer) (ExportResult, error) {
			return ExportReachable(ctx, database, output, reachable)
		},
	}
	var readers []io.Reader
	for _, runExport := range exports {
		// An export reads only a few partitions ahead of its output.
		reader, writer := io.Pipe()
		defer reader.Close()
		go func() {
			_, err := runExport(database, writer)
			writer.CloseWithError(err)
		}()
		_, err := reader.Read(make([]byte, 1))
		testkit.RequireNoError(t, err)
		readers = append(readers, reader)
	}
	testkit.RequireNoError(t, errors.Join(cluster.FindProcess(2).Kill(), cluster.FindProcess(3).Kill()))
	checkCommand(t, cluster, 0, "Recovered", "recover", "--lost-nodes", "2,3", "--confirm-stopped")
	for i, reader := range readers {
		if _, err := io.ReadAll(reader); !errors.Is(err, client.ErrHistoryCollected) {
			t.Errorf("export %d has error %v, expected %v", i, err, client.ErrHistoryCollected)
		}
	}

	redialed, err := client.Dial(ctx, client.Config{Addresses: []string{survivor.GetNode().Address}})
	testkit.RequireNoError(t, err)
	defer redialed.Close()
	for i, runExport := range exports {
		if result, err := runExport(redialed, io.Discard); err != nil || result.RowCount != 600 {
			t.Errorf("export %d of the new generation has %d rows and error %v, expected 600 rows", i, result.RowCount, err)
		}
	}
}

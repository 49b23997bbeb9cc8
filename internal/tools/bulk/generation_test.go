package bulk

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/testkit"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster/clustertest"
	"github.com/tidemark-db/tidemark/internal/tools/rpcclient"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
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

// fakeTopologyFetcher is a cluster that stays in generation zero.
type fakeTopologyFetcher struct{}

func (fakeTopologyFetcher) FetchTopology(context.Context) (*tidemarkv1.Topology, error) {
	return &tidemarkv1.Topology{}, nil
}

// blockingWriter closes written after its first batch, and withholds the results until resumed is closed.
type blockingWriter struct {
	*client.Client
	written, resumed chan struct{}
	once             sync.Once
}

func (w *blockingWriter) WriteBatch(ctx context.Context, writes []client.Write) ([]client.WriteResult, error) {
	defer w.once.Do(func() {
		close(w.written)
		<-w.resumed
	})
	return w.Client.WriteBatch(ctx, writes)
}

func TestImportFailsAcrossARecovery(t *testing.T) {
	t.Parallel()
	cluster, database := startCluster(t, localcluster.Config{NodeCount: 3})
	ctx := clustertest.NewContext(t)
	importRow := func(writer BatchWriter) error {
		const input = "key,value\na,1\n"
		plan, err := PlanImport(ctx, openText(t, input), PlanOptions{})
		if err != nil {
			return err
		}
		defer plan.Close()
		_, err = Import(ctx, writer, openText(t, input), plan, ImportOptions{})
		return err
	}
	writer, importErrors := &blockingWriter{Client: database, written: make(chan struct{}), resumed: make(chan struct{})}, make(chan error, 1)
	go func() { importErrors <- importRow(writer) }()
	select {
	case <-writer.written:
	case err := <-importErrors:
		t.Fatalf("the import ended before its first write, with error %v", err)
	}
	testkit.RequireNoError(t, errors.Join(cluster.FindProcess(2).Kill(), cluster.FindProcess(3).Kill()))
	checkCommand(t, cluster, 0, "Recovered", "recover", "--lost-nodes", "2,3", "--confirm-stopped")
	close(writer.resumed)
	if err := <-importErrors; err == nil || !strings.Contains(err.Error(), "generation 0 with 1") {
		t.Errorf("the import has error %v, expected one that names generations 0 and 1", err)
	}
	testkit.RequireNoError(t, importRow(database))
}

// Command ycsb runs the YCSB core workloads A to F against a Tidemark cluster, with go-ycsb.
// It is a module of its own, so that go-ycsb is not a dependency of Tidemark.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/magiconair/properties"
	ycsbclient "github.com/pingcap/go-ycsb/pkg/client"
	"github.com/pingcap/go-ycsb/pkg/measurement"
	"github.com/pingcap/go-ycsb/pkg/prop"
	"github.com/pingcap/go-ycsb/pkg/util"
	_ "github.com/pingcap/go-ycsb/pkg/workload" // Registers the core workload.
	"github.com/pingcap/go-ycsb/pkg/ycsb"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/net/security"
)

const usage = `Usage: ycsb [flags] PHASE...

Each PHASE is "load" or a workload from "a" to "f". Example: ycsb -p recordcount=100000 load a b c f d e

`

const defaultProperties = `recordcount=1000
operationcount=1000
threadcount=16
readproportion=0
updateproportion=0
requestdistribution=zipfian`

// phaseProperties are YCSB's definitions of the core workloads, as differences from defaultProperties.
var phaseProperties = map[string]string{
	"load": "dotransactions=false\nreadproportion=1",
	"a":    "readproportion=0.5\nupdateproportion=0.5",
	"b":    "readproportion=0.95\nupdateproportion=0.05",
	"c":    "readproportion=1",
	"d":    "readproportion=0.95\ninsertproportion=0.05\nrequestdistribution=latest\nwriteallfields=true", // A batched insert has one field otherwise.
	"e":    "scanproportion=0.95\ninsertproportion=0.05\nmaxscanlength=100",
	"f":    "readproportion=0.5\nreadmodifywriteproportion=0.5",
}

type settings struct {
	host, region, certsDirectory, clientName string
	staleness                                time.Duration
	// overrides are go-ycsb properties, each as name=value.
	overrides []string
}

func main() {
	var s settings
	flag.StringVar(&s.host, "host", "127.0.0.1:7400", "gRPC `address` of any node")
	flag.StringVar(&s.region, "region", "", "the client's `region` (default: that of -host)")
	flag.StringVar(&s.certsDirectory, "certs-dir", "", "`directory` with ca.crt and client certificates; enables TLS")
	flag.StringVar(&s.clientName, "client", "", "`name` of the client certificate; otherwise TIDEMARK_TOKEN is used")
	flag.DurationVar(&s.staleness, "staleness", 0, "read this long ago, from the nearest replica (default: strong reads)")
	flag.Func("p", "a go-ycsb property as `name=value`; may be repeated", func(override string) error {
		if !strings.Contains(override, "=") {
			return errors.New("expected name=value")
		}
		s.overrides = append(s.overrides, override)
		return nil
	})
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	if flag.Parse(); flag.NArg() == 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := s.runPhases(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func (s settings) runPhases(ctx context.Context, phases []string) error {
	for _, phase := range phases {
		if _, err := s.loadProperties(phase); err != nil {
			return err
		}
	}
	for _, phase := range phases {
		if err := s.runPhase(ctx, phase); err != nil {
			return fmt.Errorf("phase %s: %w", phase, err)
		}
	}
	return nil
}

func (s settings) loadProperties(phase string) (*properties.Properties, error) {
	if phaseProperties[phase] == "" {
		return nil, fmt.Errorf(`phase %q is not "load" or a workload from "a" to "f"`, phase)
	}
	values, err := properties.LoadString(strings.Join(append([]string{defaultProperties, phaseProperties[phase]}, s.overrides...), "\n"))
	if err != nil {
		return nil, err
	}
	// In batches, go-ycsb panics at a scan and silently skips a read-modify-write.
	if values.GetInt(prop.BatchSize, prop.DefaultBatchSize) > 1 && values.GetBool(prop.DoTransactions, true) &&
		(values.GetFloat64(prop.ScanProportion, 0) > 0 || values.GetFloat64(prop.ReadModifyWriteProportion, 0) > 0) {
		return nil, fmt.Errorf("phase %s has scans or read-modify-writes, which go-ycsb runs only with %s=1", phase, prop.BatchSize)
	}
	return values, checkWholeBatches(values)
}

// checkWholeBatches refuses a count that go-ycsb would exceed, because it rounds each thread's share up to whole batches.
func checkWholeBatches(values *properties.Properties) error {
	countProperty := prop.RecordCount
	if values.GetBool(prop.DoTransactions, true) {
		countProperty = prop.OperationCount
	} else if _, isSet := values.Get(prop.InsertCount); isSet {
		countProperty = prop.InsertCount
	}
	batchSize, threadCount := values.GetInt(prop.BatchSize, prop.DefaultBatchSize), values.GetInt(prop.ThreadCount, 1)
	if count := values.GetInt(countProperty, 0); batchSize > 1 && threadCount > 0 && (count%threadCount != 0 || count/threadCount%batchSize != 0) {
		return fmt.Errorf("%s=%d is not a multiple of %s=%d times %s=%d", countProperty, count, prop.ThreadCount, threadCount, prop.BatchSize, batchSize)
	}
	return nil
}

func (s settings) runPhase(ctx context.Context, phase string) error {
	values, err := s.loadProperties(phase)
	if err != nil {
		return err
	}
	workload, err := ycsb.GetWorkloadCreator("core").Create(values)
	if err != nil {
		return err
	}
	defer workload.Close()
	database, err := s.openDriver(ctx, values)
	if err != nil {
		return err
	}
	defer database.Close()
	fmt.Println("Phase", phase)
	measurement.InitMeasure(values)
	startRateClocks(values)
	// DbWrapper measures batches only on a BatchDB. The inner one runs their keys one by one.
	batching := struct {
		ycsb.DB
		ycsb.BatchDB
	}{database, ycsbclient.DbWrapper{DB: database}}
	ycsbclient.NewClient(values, workload, ycsbclient.DbWrapper{DB: batching}).Run(ctx)
	measurement.Output()
	if absentCount := database.absentCount.Load(); absentCount > 0 {
		fmt.Println("Reads that found no record:", absentCount)
	}
	if firstErr := database.firstErr.Load(); firstErr != nil {
		return *firstErr
	}
	if phase == "load" {
		time.Sleep(s.staleness) // Until then, reads do not see the last records.
	}
	return ctx.Err()
}

func (s settings) openDriver(ctx context.Context, values *properties.Properties) (*driver, error) {
	config := client.Config{Addresses: []string{s.host}, Region: client.Region(s.region), Token: os.Getenv("TIDEMARK_TOKEN")}
	if s.certsDirectory != "" {
		var err error
		if config.TLS, err = security.LoadClientTLS(s.certsDirectory, s.clientName); err != nil {
			return nil, err
		}
	}
	cluster, err := client.Dial(ctx, config)
	if err != nil {
		return nil, err
	}
	return &driver{
		cluster: cluster, codec: util.NewRowCodec(values), readOptions: client.ReadOptions{Staleness: s.staleness},
		fieldCount: int(values.GetInt64(prop.FieldCount, prop.FieldCountDefault)),
	}, nil
}

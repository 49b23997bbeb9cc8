package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/hlc"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	"github.com/tidemark-db/tidemark/internal/tools/workload"
)

const etcdStartTimeout = time.Minute

// etcdFlags are all that differs from etcd's defaults, which include an fsync before each acknowledgement.
var etcdFlags = []string{
	"--quota-backend-bytes=17179869184", // The default of 2 GiB would end the run.
	"--auto-compaction-mode=periodic",
	"--max-txn-ops=1000",                                                                      // For the data load only.
	"--log-level=error", "--warning-apply-duration=1m", "--warning-unary-request-duration=1m", // No CPU goes to logging slow requests.
}

// etcdCluster is three members, each with a client.
type etcdCluster struct {
	members []*exec.Cmd
	urls    []string
	clients []*clientv3.Client
	leader  *clientv3.Client
}

func (c *comparison) getEtcdExecutable(ctx context.Context) (string, error) {
	if c.etcdExecutable != "" {
		return filepath.Abs(c.etcdExecutable)
	}
	return c.BuildProgram(ctx, "etcd", ".", "go.etcd.io/etcd/server/v3")
}

// startEtcd starts and loads etcd. The caller stops the members even after an error.
func (c *comparison) startEtcd(ctx context.Context) (*etcdCluster, error) {
	log.Printf("starting and loading etcd")
	cluster := &etcdCluster{}
	executable, err := c.getEtcdExecutable(ctx)
	if err != nil {
		return cluster, err
	}
	urls, err := findFreeURLs(2 * nodeCount)
	if err != nil {
		return cluster, err
	}
	var peers []string
	for i, url := range urls[nodeCount:] {
		peers = append(peers, fmt.Sprintf("member-%d=%s", i, url))
	}
	cluster.urls = urls[:nodeCount]
	for i, url := range cluster.urls {
		name, peerURL := fmt.Sprintf("member-%d", i), urls[nodeCount+i]
		member := exec.Command(executable, append([]string{
			"--name", name, "--data-dir", filepath.Join(c.Directory, name), "--initial-cluster", strings.Join(peers, ","),
			"--listen-client-urls", url, "--advertise-client-urls", url, "--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--auto-compaction-retention", c.retention.String(),
		}, etcdFlags...)...)
		member.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(c.coresPerNode), "GOGC="+strconv.Itoa(c.etcdGCPercent))
		member.Stderr, member.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
		if err := member.Start(); err != nil {
			return cluster, err
		}
		cluster.members = append(cluster.members, member)
	}
	if err := cluster.connectClients(ctx); err != nil {
		return cluster, fmt.Errorf("connect to etcd: %w", err)
	}
	load := sample.Load{Shape: sample.Shipments, KeyCount: c.keyCount, ValueBytes: workload.DefaultValueBytes, Concurrency: 16}
	return cluster, load.Run(ctx, cluster.putRows)
}

func findFreeURLs(count int) ([]string, error) {
	var urls []string
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		urls = append(urls, "http://"+listener.Addr().String())
	}
	return urls, nil
}

func (e *etcdCluster) connectClients(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, etcdStartTimeout)
	defer cancel()
	for _, url := range e.urls {
		member, err := clientv3.New(clientv3.Config{Endpoints: []string{url}, Logger: zap.NewNop()})
		if err != nil {
			return err
		}
		e.clients = append(e.clients, member)
		// A linearizable read waits for a leader.
		if _, err := member.Get(ctx, "absent"); err != nil {
			return err
		}
		status, err := member.Status(ctx, url)
		if err != nil {
			return err
		}
		if status.Leader == status.Header.MemberId || e.leader == nil {
			e.leader = member
		}
	}
	return nil
}

func (e *etcdCluster) stopMembers() {
	for _, member := range e.clients {
		_ = member.Close()
	}
	// Killing all before waiting for any keeps the survivors from logging lost connections.
	for _, member := range e.members {
		_ = member.Process.Kill()
	}
	for _, member := range e.members {
		_ = member.Wait()
	}
}

func (e *etcdCluster) putRows(ctx context.Context, rows []sample.Row) ([]sample.Row, error) {
	var puts []clientv3.Op
	for _, row := range rows {
		puts = append(puts, clientv3.OpPut(string(row.Key), string(row.Value)))
	}
	if _, err := e.leader.Txn(ctx).Then(puts...).Commit(); err != nil {
		return rows, err
	}
	return nil, nil
}

// buildTarget uses Tidemark's range boundaries, so that both stores get the same key popularity.
func (e *etcdCluster) buildTarget(rangeStartKeys [][]byte) workload.Target {
	target := workload.Target{RangeStartKeys: rangeStartKeys, Metrics: &workload.MetricsSource{Client: &http.Client{}}}
	for i, url := range e.urls {
		target.Regions = append(target.Regions, workload.Region{Name: meta.Region(url), Driver: etcdDriver{e.clients[i], e.leader}})
		target.Metrics.URLs = append(target.Metrics.URLs, url+"/metrics")
	}
	return target
}

// etcdDriver sends single puts straight to the leader, and reads to one member. A revision serves as
// a timestamp, so the checker applies unchanged. A read that is not strong is serializable, which is
// etcd's cheapest: the member answers from whatever it has applied.
type etcdDriver struct {
	member, leader *clientv3.Client
}

// GetTimestamp returns the first revision for the past, and the next revision for the future.
func (d etcdDriver) GetTimestamp(offset time.Duration) hlc.Timestamp {
	if offset <= 0 {
		return 1
	}
	ctx, cancel := context.WithTimeout(context.Background(), etcdStartTimeout)
	defer cancel()
	response, err := d.leader.Get(ctx, "absent")
	if err != nil {
		log.Printf("etcd's revision is unknown, so the checker accepts more: %v", err)
		return hlc.MaxTimestamp
	}
	return hlc.Timestamp(response.Header.Revision + 1)
}

func (d etcdDriver) StartRead(request *workload.ReadRequest, receiver workload.ReadReceiver) {
	workload.StartBlockingRead(request, receiver, d.readKeys)
}

func (d etcdDriver) readKeys(request *workload.ReadRequest, answer *workload.ReadAnswer) error {
	ctx, cancel := context.WithTimeout(context.Background(), workload.DefaultTimeout)
	defer cancel()
	var options []clientv3.OpOption
	if request.Mode != meta.ReadStrong {
		options = append(options, clientv3.WithSerializable())
	}
	if len(request.Keys) > 1 {
		return d.readInTransaction(ctx, request, answer, options)
	}
	key := request.Span.Start
	if request.IsScan {
		options = append(options, clientv3.WithRange(string(request.Span.End)))
	} else {
		key = request.Keys[0]
	}
	response, err := d.member.Get(ctx, string(key), options...)
	if err != nil {
		return err
	}
	answer.AddPage(hlc.Timestamp(response.Header.Revision))
	for _, item := range response.Kvs {
		answer.AddRow(item.Key, item.Value, hlc.Timestamp(item.ModRevision))
	}
	return nil
}

// readInTransaction serves the read-back, which is the only read of several keys.
func (d etcdDriver) readInTransaction(ctx context.Context, request *workload.ReadRequest, answer *workload.ReadAnswer, options []clientv3.OpOption) error {
	var gets []clientv3.Op
	for _, key := range request.Keys {
		gets = append(gets, clientv3.OpGet(string(key), options...))
	}
	response, err := d.member.Txn(ctx).Then(gets...).Commit()
	if err != nil {
		return err
	}
	answer.AddPage(hlc.Timestamp(response.Header.Revision))
	for _, get := range response.Responses {
		for _, item := range get.GetResponseRange().Kvs {
			answer.AddRow(item.Key, item.Value, hlc.Timestamp(item.ModRevision))
		}
	}
	return nil
}

func (d etcdDriver) StartWrite(call *workload.WriteCall) {
	go func() {
		defer call.Finish()
		ctx, cancel := context.WithTimeout(context.Background(), workload.DefaultTimeout)
		defer cancel()
		response, err := d.leader.Put(ctx, string(call.Writes[0].Key), string(call.Writes[0].Value))
		if err != nil {
			call.FailAll(err)
			return
		}
		call.Results[0] = client.WriteResult{Timestamp: hlc.Timestamp(response.Header.Revision)}
	}()
}

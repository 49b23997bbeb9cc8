package workload

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/net/apiconvert"
	"github.com/tidemark-db/tidemark/internal/tools/localcluster"
	"github.com/tidemark-db/tidemark/internal/tools/sample"
	tidemarkv1 "github.com/tidemark-db/tidemark/proto/tidemark/v1"
)

// Interface is the API through which requests are sent.
type Interface string

// The interfaces.
const (
	InterfaceClient   Interface = "client"
	InterfaceGRPC     Interface = "grpc"
	InterfacePipeline Interface = "pipeline"
	InterfaceHTTP     Interface = "http"
)

const (
	maxHTTPConnectionsPerNode = 512
	grpcWindowBytes           = 16 << 20
)

// ConnectOptions configures Connect. Every field is optional.
type ConnectOptions struct {
	// Regions are those that send requests. The default is all regions of the cluster.
	Regions   []meta.Region
	Interface Interface
	TLS       *tls.Config
	Token     string
	Timeout   time.Duration
}

// Connection is a Tidemark cluster as a Target.
type Connection struct {
	Target
	options ConnectOptions
	// clients has one element per region.
	clients         []*client.Client
	grpcConnections []*grpc.ClientConn
	httpClient      *http.Client
}

// Connect dials the cluster once per region, and loads its ranges.
func Connect(ctx context.Context, manifest localcluster.Manifest, options ConnectOptions) (*Connection, error) {
	options.Interface, options.Timeout = cmp.Or(options.Interface, InterfaceClient), cmp.Or(options.Timeout, DefaultTimeout)
	if err := checkChoice("the interface", options.Interface, InterfaceClient, InterfaceGRPC, InterfacePipeline, InterfaceHTTP); err != nil {
		return nil, err
	}
	c := &Connection{options: options, httpClient: &http.Client{Transport: &http.Transport{
		DisableCompression: true,
		TLSClientConfig:    options.TLS, MaxConnsPerHost: maxHTTPConnectionsPerNode, MaxIdleConnsPerHost: maxHTTPConnectionsPerNode,
	}}}
	if options.Token != "" {
		c.httpClient.Transport = tokenTransport{c.httpClient.Transport, options.Token}
	}
	if err := c.connectRegions(ctx, manifest); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close closes all connections.
func (c *Connection) Close() {
	for _, regionClient := range c.clients {
		regionClient.Close()
	}
	for _, connection := range c.grpcConnections {
		_ = connection.Close()
	}
	c.httpClient.CloseIdleConnections()
}

// GetClient returns the Go client of the first region.
func (c *Connection) GetClient() *client.Client { return c.clients[0] }

func (c *Connection) connectRegions(ctx context.Context, manifest localcluster.Manifest) error {
	var allRegions []meta.Region
	c.Metrics = &MetricsSource{Client: c.httpClient}
	for _, node := range manifest.Nodes {
		allRegions = append(allRegions, node.Region)
		if node.HTTPAddress != "" {
			c.Metrics.URLs = append(c.Metrics.URLs, c.getBaseURL(node)+"/metrics")
		}
	}
	slices.Sort(allRegions)
	allRegions = slices.Compact(allRegions)
	if len(c.options.Regions) == 0 {
		c.options.Regions = allRegions
	}
	for _, region := range c.options.Regions {
		if err := checkChoice("the region", region, allRegions...); err != nil {
			return err
		}
		if err := c.connectRegion(ctx, manifest, region, allRegions); err != nil {
			return fmt.Errorf("connect from region %q: %w", region, err)
		}
	}
	return c.loadRangeStartKeys(ctx)
}

func (c *Connection) connectRegion(ctx context.Context, manifest localcluster.Manifest, name meta.Region, allRegions []meta.Region) error {
	var localNodes []localcluster.Node
	var localAddresses, remoteAddresses []string
	for _, node := range manifest.Nodes {
		if node.Region == name {
			localNodes, localAddresses = append(localNodes, node), append(localAddresses, node.Address)
		} else {
			remoteAddresses = append(remoteAddresses, node.Address)
		}
	}
	regionClient, err := client.Dial(ctx, client.Config{
		Addresses: append(localAddresses, remoteAddresses...), Region: name, TLS: c.options.TLS, Token: c.options.Token, Timeout: c.options.Timeout,
	})
	if err != nil {
		return err
	}
	c.clients = append(c.clients, regionClient)

	region := Region{Name: regionClient.GetRegion(), Watcher: regionClient}
	roundTrips := apiconvert.DecodeRoundTrips(regionClient.GetTopology().GetSimulatedRoundTrips())
	for _, other := range allRegions {
		if roundTrip := roundTrips.GetDuration(name, other); other != name && roundTrip > 0 {
			region.NearestRoundTrip = min(cmp.Or(region.NearestRoundTrip, roundTrip), roundTrip)
		}
	}
	switch clock := (clusterClock{regionClient}); c.options.Interface {
	case InterfaceClient:
		region.Driver, err = clientDriver{clock}, regionClient.WarmCache(ctx)
	case InterfaceGRPC, InterfacePipeline:
		region.Driver, err = c.newGRPCDriver(clock, localNodes)
	case InterfaceHTTP:
		region.Driver, err = c.newHTTPDriver(clock, localNodes)
	}
	c.Regions = append(c.Regions, region)
	return err
}

func (c *Connection) newGRPCDriver(clock clusterClock, nodes []localcluster.Node) (Driver, error) {
	security := insecure.NewCredentials()
	if c.options.TLS != nil {
		security = credentials.NewTLS(c.options.TLS)
	}
	driver := &grpcDriver{clusterClock: clock, timeout: c.options.Timeout}
	for _, node := range nodes {
		connection, err := grpc.NewClient("passthrough:///"+node.Address,
			grpc.WithTransportCredentials(security), grpc.WithPerRPCCredentials(apiconvert.Token(c.options.Token)), grpc.WithNoProxy(),
			grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(apiconvert.Codec{}), grpc.MaxCallRecvMsgSize(2*meta.MaxRequestBytes)))
		if err != nil {
			return nil, err
		}
		c.grpcConnections = append(c.grpcConnections, connection)
		driver.gateways = append(driver.gateways, tidemarkv1.NewKVClient(connection))
	}
	if c.options.Interface == InterfacePipeline {
		return newPipelineDriver(driver), nil
	}
	return driver, nil
}

func (c *Connection) newHTTPDriver(clock clusterClock, nodes []localcluster.Node) (Driver, error) {
	driver := &httpDriver{clusterClock: clock, httpClient: c.httpClient, timeout: c.options.Timeout}
	for _, node := range nodes {
		if node.HTTPAddress != "" {
			driver.gateways = append(driver.gateways, httpGateway{c.getBaseURL(node), semaphore.NewWeighted(maxHTTPConnectionsPerNode)})
		}
	}
	if len(driver.gateways) == 0 {
		return nil, errors.New("the cluster file has no http_address in this region")
	}
	return driver, nil
}

func (c *Connection) getBaseURL(node localcluster.Node) string {
	if c.options.TLS != nil {
		return "https://" + node.HTTPAddress
	}
	return "http://" + node.HTTPAddress
}

func (c *Connection) loadRangeStartKeys(ctx context.Context) error {
	const pageSize = 10_000
	for startKey := []byte{}; ; {
		ranges, err := c.GetClient().ListRanges(ctx, startKey, pageSize)
		if err != nil {
			return fmt.Errorf("list ranges: %w", err)
		}
		startKey = nil
		for _, listed := range ranges {
			c.RangeStartKeys, startKey = append(c.RangeStartKeys, listed.Start), listed.End
		}
		if len(startKey) == 0 {
			return nil
		}
	}
}

// CountKeys returns one more than the highest index of the shape that exists, assuming that the
// indexes below it exist too, or zero. Each step is one strong read of up to 64 candidates.
func (c *Connection) CountKeys(ctx context.Context, shape sample.KeyShape) (int, error) {
	const candidateCount = 64
	// The count is in [low, high].
	low, high := 0, shape.GetCapacity()
	for low < high {
		step := (high - low + candidateCount - 1) / candidateCount
		var keys [][]byte
		for index := low; index < high; index += step {
			keys = append(keys, shape.AppendKey(nil, sample.KeyIndex(index)))
		}
		result, err := c.GetClient().GetMany(ctx, keys, client.ReadOptions{})
		if err != nil {
			return 0, fmt.Errorf("count the keys: %w", err)
		}
		if len(result.Items) == 0 {
			break
		}
		last, _ := shape.ParseKey(result.Items[len(result.Items)-1].Key)
		low, high = int(last)+1, min(int(last)+step, high)
	}
	return low, nil
}

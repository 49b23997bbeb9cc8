package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"time"

	"github.com/tidemark-db/tidemark/internal/base/clusterversion"
	"github.com/tidemark-db/tidemark/internal/base/meta"
	"github.com/tidemark-db/tidemark/internal/cluster/settings"
	"github.com/tidemark-db/tidemark/internal/cluster/system"
	"github.com/tidemark-db/tidemark/internal/kv/store"
	"github.com/tidemark-db/tidemark/internal/net/security"
	"github.com/tidemark-db/tidemark/internal/net/socket"
	"github.com/tidemark-db/tidemark/internal/server/memory"
)

// Config holds a node's settings. Start from NewConfig. Error messages name each field by its flag.
type Config struct {
	// DataDirectory (--data-dir) is created if it does not exist.
	DataDirectory string
	// Region (--region) is fixed once the node has joined a cluster.
	Region meta.Region
	// Zone (--zone) is a failure domain inside Region, or empty. It may change at a restart.
	Zone string
	// ListenAddress (--listen) serves gRPC, the Go client's stream and the peer protocol.
	ListenAddress string
	// HTTPAddress (--http) serves the HTTP API, metrics and the console.
	HTTPAddress string
	// AdvertiseAddress (--advertise) is where other nodes and clients reach ListenAddress. Empty means the bound address.
	AdvertiseAddress string
	// JoinAddresses (--join) are advertised addresses of other nodes. The list may include this node.
	JoinAddresses []string
	// ClusterID (--cluster-id), unless empty, is the only cluster that the node creates, joins or runs in.
	ClusterID string
	// CertsDirectory (--certs-dir) turns on TLS and authorization.
	CertsDirectory string
	// IsInsecure (--insecure) allows addresses other than loopback without CertsDirectory.
	IsInsecure bool
	// HTTPAllowedOrigins (--http-allowed-origins) lists the origins whose web pages may call the data API.
	HTTPAllowedOrigins []string

	// Retention (--retention) is how long overwritten and deleted versions stay readable.
	Retention time.Duration
	// CloseInterval (--close-interval) is the period of closed timestamp updates.
	CloseInterval time.Duration
	// MaxClockOffset (--max-clock-offset) is the clock bound.
	MaxClockOffset time.Duration
	// DeadNodeTimeout (--dead-node-timeout) is how long a node is dead before its replicas are replaced.
	DeadNodeTimeout time.Duration
	// SplitBytes (--split-size) is the size above which a range splits.
	SplitBytes int64
	// MemoryBytes (--memory) is the budget that the storage engine, the row cache and all queues share.
	MemoryBytes int64
	// ShutdownTimeout (--shutdown-timeout) bounds the lease handover and the wait for requests in flight.
	ShutdownTimeout time.Duration

	// HasFaultInjection (--fault-injection) turns on POST /v1/faults.
	HasFaultInjection bool
	// WaitsWhenCutOff (--wait-when-cut-off) lets the gateway's requests outlast a stall of the whole machine. Turn it on for
	// tests on a busy machine. It is off by default, because a cut-off node must fail fast. See journal/cluster-tests-under-stalls.md.
	WaitsWhenCutOff bool
	// ClockOffset (--simulated-clock-offset) is added to the wall clock. For demos and tests.
	ClockOffset time.Duration
	// RoundTrips (--simulated-round-trips) delays traffic between regions, so that one machine behaves like
	// several regions. It is off by default because it only adds latency. See journal/transport.md.
	RoundTrips socket.RoundTrips

	// ScalesProcessors lets the node lower GOMAXPROCS while its load is light. It needs a process of its own.
	ScalesProcessors bool
	// Version is reported in status and metrics.
	Version string
	Logger  *slog.Logger
	// OnListening, if set, is called once both listeners are bound, which tells a caller that asked for port 0 its ports.
	OnListening func(address, httpAddress string)
	// markerDirectory, if not empty, replaces the directory of the boot markers, so that a test can simulate a reboot.
	markerDirectory string
	// oldestVersion, if not zero, replaces clusterversion.Oldest, so that a test can write the data of an earlier release.
	oldestVersion clusterversion.Version
	// descriptorCount, if not zero, replaces RLIMIT_NOFILE for one of several nodes in a process.
	descriptorCount int
	// readMemoryLimit, if not nil, replaces memorylimit.ReadBytes.
	readMemoryLimit func() int64
	// onMemoryPlan, if not nil, follows each change of the memory budget.
	onMemoryPlan func(*servers, *runningNode, *storage)
	// formationTimeout, if not zero, replaces the default of discovery.Config.FormationTimeout.
	formationTimeout time.Duration
}

const (
	// followerReadStaleness is the staleness at which followers promise to serve reads.
	followerReadStaleness = 3 * time.Second
	// replicationAllowance is the part of followerReadStaleness reserved for the network and for applying entries.
	replicationAllowance = 500 * time.Millisecond
	minCloseInterval     = 10 * time.Millisecond
	minRetention         = settings.MinRetention
	minDeadNodeTimeout   = 5 * time.Second
	minSplitBytes        = 64 << 10
	// maxSplitBytes bounds the time in which a range that can split is measured or moved.
	maxSplitBytes = 256 << 20
)

// clusterIDPattern matches no ID, a UUID, or the ID of a cluster that a release without --cluster-id has created.
var clusterIDPattern = regexp.MustCompile(`^(|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[a-z2-7]{16})$`)

// NewConfig returns the default settings.
func NewConfig() Config {
	defaults := store.NewConfig(0)
	return Config{
		DataDirectory:   "tidemark-data",
		Region:          meta.DefaultRegion,
		ListenAddress:   "127.0.0.1:7400",
		HTTPAddress:     "127.0.0.1:7500",
		Retention:       defaults.Retention,
		CloseInterval:   defaults.CloseInterval,
		MaxClockOffset:  defaults.MaxClockOffset,
		DeadNodeTimeout: system.NewConfig(0).DeadNodeTimeout,
		SplitBytes:      defaults.SplitBytes,
		MemoryBytes:     2 << 30,
		ShutdownTimeout: 30 * time.Second,
		Logger:          slog.Default(),
	}
}

// Validate returns an error that names every unusable setting.
func (c *Config) Validate() error {
	return errors.Join(append(c.checkValues(), c.checkAddresses()...)...)
}

func (c *Config) checkValues() (problems []error) {
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			problems = append(problems, fmt.Errorf(format, arguments...))
		}
	}
	require(c.DataDirectory != "", "--data-dir is empty")
	require(meta.IsValidLocationName(string(c.Region)), "--region %q must be %s", c.Region, meta.LocationNameRule)
	require(c.Zone == "" || meta.IsValidLocationName(c.Zone), "--zone %q must be %s", c.Zone, meta.LocationNameRule)
	require(clusterIDPattern.MatchString(c.ClusterID), `--cluster-id %q is not the output of "tidemark cluster-id", or the ID in "tidemark status"`, c.ClusterID)
	require(c.Retention >= minRetention, "--retention %s is below %s, so history would be collected under %s-old reads",
		c.Retention, minRetention, followerReadStaleness)
	require(c.CloseInterval >= minCloseInterval, "--close-interval %s is below %s", c.CloseInterval, minCloseInterval)
	require(c.MaxClockOffset > 0, "--max-clock-offset %s must be positive", c.MaxClockOffset)
	require(c.getMaxLag() <= followerReadStaleness,
		"--close-interval %s and --max-clock-offset %s allow a closed timestamp lag of %s, so followers could not serve %s-old reads",
		c.CloseInterval, c.MaxClockOffset, c.getMaxLag(), followerReadStaleness)
	require(c.DeadNodeTimeout >= minDeadNodeTimeout, "--dead-node-timeout %s is below %s", c.DeadNodeTimeout, minDeadNodeTimeout)
	require(c.SplitBytes >= minSplitBytes, "--split-size %d is below %d bytes", c.SplitBytes, minSplitBytes)
	require(c.MemoryBytes >= memory.MinBudgetBytes, "--memory %d is below %d bytes (128MiB)", c.MemoryBytes, memory.MinBudgetBytes)
	require(c.ShutdownTimeout >= 0, "--shutdown-timeout %s is negative", c.ShutdownTimeout)
	return append(problems, security.CheckAllowedOrigins(c.HTTPAllowedOrigins, c.CertsDirectory))
}

func (c *Config) getOldestVersion() clusterversion.Version {
	return cmp.Or(c.oldestVersion, clusterversion.Oldest)
}

// getMaxLag returns how far a healthy follower's closed timestamp can be behind a reader's clock.
func (c *Config) getMaxLag() time.Duration {
	return c.CloseInterval + c.MaxClockOffset + replicationAllowance
}

// logWarnings reports settings that are usable, but risky or without effect.
func (c *Config) logWarnings() {
	if lag := c.getMaxLag(); lag+c.CloseInterval > followerReadStaleness*2/3 {
		c.Logger.Warn("one late update can make followers refuse three-second-old reads; lower --close-interval or --max-clock-offset",
			"close_interval", c.CloseInterval, "max_clock_offset", c.MaxClockOffset, "worst_lag", lag)
	}
	if c.SplitBytes > maxSplitBytes {
		c.Logger.Warn("--split-size is above the maximum, which applies instead", "split_bytes", c.SplitBytes, "max_split_bytes", maxSplitBytes)
	}
	if c.IsInsecure {
		c.Logger.Warn("--insecure: anyone who can connect can read, write and administer the cluster")
	}
}

func (c *Config) checkAddresses() []error {
	listenHost, _, listenErr := parseAddress("--listen", c.ListenAddress)
	_, _, httpErr := parseAddress("--http", c.HTTPAddress)
	problems := []error{listenErr, httpErr}
	if c.AdvertiseAddress != "" {
		problems = append(problems, checkDialAddress("--advertise", c.AdvertiseAddress))
	} else if listenErr == nil && isWildcardHost(listenHost) {
		problems = append(problems, fmt.Errorf("--listen %q binds every interface, so --advertise must name one", c.ListenAddress))
	}
	for _, address := range c.JoinAddresses {
		problems = append(problems, checkDialAddress("--join", address))
	}
	return problems
}

func checkDialAddress(flag, address string) error {
	host, port, err := parseAddress(flag, address)
	if err == nil && (port == 0 || isWildcardHost(host)) {
		return fmt.Errorf("%s %q needs a specific host and a nonzero port", flag, address)
	}
	return err
}

func parseAddress(flag, address string) (host string, port uint64, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(portText, 10, 16)
	}
	if err != nil {
		return "", 0, fmt.Errorf("%s %q is not HOST:PORT with a port from 0 to 65535", flag, address)
	}
	return host, port, nil
}

func isWildcardHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "" || err == nil && ip.IsUnspecified()
}

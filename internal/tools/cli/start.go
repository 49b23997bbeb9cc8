package cli

import (
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/base/processors"
	"github.com/tidemark-db/tidemark/internal/server"
)

func newStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start",
		Short: "Run a node",
		Long: `Run a node until SIGINT or SIGTERM, which first hands its leases to other nodes.

A new node waits for 'tidemark init', or joins the cluster that it finds through --join.
Each node of a cluster of several needs --join at every start.
It listens on loopback by default. Any other address needs --certs-dir or --insecure.`,
		Example: `  tidemark start --data-dir node-1
  tidemark start --data-dir /var/lib/tidemark --region eu-west --certs-dir /etc/tidemark/certs \
      --listen 0.0.0.0:7400 --http 0.0.0.0:7500 --advertise eu-1.example.com:7400 \
      --join east-1.example.com:7400,west-1.example.com:7400,eu-1.example.com:7400`,
		Args: requireArguments(),
	}
	config := server.NewConfig()
	registerNodeFlags(command, &config)
	var logging loggingFlags
	logging.registerFlags(command)
	threadCount := command.Flags().Uint16("max-procs", 0, "most `threads` that run Go code at once (default: one per core)")
	command.RunE = func(*cobra.Command, []string) error {
		if err := config.Validate(); err != nil {
			return usageError{err}
		}
		processors.SetMaxCount(int(*threadCount))
		config.ScalesProcessors = true
		config.Version = readBuildInfo().formatRelease()
		config.Logger = logging.newLogger(command.ErrOrStderr())
		return server.Run(command.Context(), config)
	}
	return command
}

func registerNodeFlags(command *cobra.Command, config *server.Config) {
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", config.DataDirectory, "`directory` of the node's data")
	flags.StringVar((*string)(&config.Region), "region", string(config.Region), "the node's `region`; each range gets one replica per region")
	flags.StringVar(&config.Zone, "zone", "", "the node's `zone` in its region; voters are spread over regions, and then over zones")
	flags.StringVar(&config.ListenAddress, "listen", config.ListenAddress, "`address` for gRPC and other nodes")
	flags.StringVar(&config.HTTPAddress, "http", config.HTTPAddress, "`address` for the HTTP API, metrics and the console")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`address` at which others reach --listen (default: --listen)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "`addresses` of a few nodes of the cluster, separated by commas")
	flags.StringVar(&config.ClusterID, "cluster-id", "", "the only cluster `ID` that the node creates or joins; guards against a repeated init")
	flags.StringVar(&config.CertsDirectory, "certs-dir", "", "`directory` with ca.crt, node.crt, node.key and tokens; enables TLS and roles")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "allow addresses other than loopback without TLS; anyone who can connect has full access")
	flags.StringSliceVar(&config.HTTPAllowedOrigins, "http-allowed-origins", nil, "`origins` whose web pages may call the data API with a token, such as https://ops.example.com; needs --certs-dir")
	flags.Var((*byteSizeValue)(&config.MemoryBytes), "memory", "memory budget of the storage engine, caches and queues; a container's limit lowers it")
	registerTimeoutFlags(command, config)
	flags.Var((*byteSizeValue)(&config.SplitBytes), "split-size", "size above which a range splits")
	flags.DurationVar(&config.CloseInterval, "close-interval", config.CloseInterval, "period of closed timestamp updates")
	flags.DurationVar(&config.MaxClockOffset, "max-clock-offset", config.MaxClockOffset, "largest tolerated difference between node clocks")
	flags.DurationVar(&config.ShutdownTimeout, "shutdown-timeout", config.ShutdownTimeout, "time limit of a graceful stop")
	flags.BoolVar(&config.HasFaultInjection, "fault-injection", false, "enable POST /v1/faults, for tests")
	flags.BoolVar(&config.WaitsWhenCutOff, "wait-when-cut-off", false, "let requests wait for their whole timeout while the node seems cut off, for tests")
	flags.DurationVar(&config.ClockOffset, "simulated-clock-offset", 0, "offset added to the wall clock, for demos and tests")
	flags.Var(&config.RoundTrips, "simulated-round-trips", "`delays` between regions, such as us-east/eu-west=64ms, for demos and tests")
}

// registerTimeoutFlags adds the flags that "demo" passes on to its nodes.
func registerTimeoutFlags(command *cobra.Command, config *server.Config) {
	command.Flags().DurationVar(&config.Retention, "retention", config.Retention,
		"how long overwritten and deleted versions stay readable; the longest of all nodes applies, unless 'tidemark setting set' overrides it")
	command.Flags().DurationVar(&config.DeadNodeTimeout, "dead-node-timeout", config.DeadNodeTimeout,
		"how long a node is dead before its replicas are replaced")
}

type loggingFlags struct {
	level  slog.Level
	format string
}

func (f *loggingFlags) registerFlags(command *cobra.Command) {
	command.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "lowest `level` that is logged: debug, info, warn, error")
	addChoiceFlag(command, &f.format, "log-format", "format of the log on standard error", "text", "json")
}

func (f *loggingFlags) newLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: f.level}
	if f.format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

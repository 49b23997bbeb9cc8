package cli

import (
	"crypto/tls"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/security"
)

const defaultAddress = "127.0.0.1:7400"

// credentialFlags say how a command authenticates.
type credentialFlags struct {
	certsDirectory string
	clientName     string
	token          string
}

func (f *credentialFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.certsDirectory, "certs-dir", "", "`directory` with ca.crt and client certificates; enables TLS")
	flags.StringVar(&f.clientName, "client", "", "`name` of the client certificate in --certs-dir (default: the only one)")
	flags.StringVar(&f.token, "token", "", "`token` instead of a client certificate; prefer TIDEMARK_TOKEN, which other users cannot see")
}

// loadTLSConfig returns nil without --certs-dir.
func (f *credentialFlags) loadTLSConfig() (*tls.Config, error) {
	if f.certsDirectory == "" {
		if f.token != "" || f.clientName != "" {
			return nil, newUsageError("--token and --client need --certs-dir")
		}
		return nil, nil
	}
	clientName := f.clientName
	if clientName == "" && f.token == "" {
		names, err := security.ListClientNames(f.certsDirectory)
		if err != nil {
			return nil, err
		}
		if len(names) != 1 {
			return nil, newUsageError("--certs-dir %s holds %d client certificates [%s]; pass --client or --token",
				f.certsDirectory, len(names), strings.Join(names, ", "))
		}
		clientName = names[0]
	}
	return security.LoadClientTLS(f.certsDirectory, clientName)
}

// connectionFlags say how a command reaches a cluster.
type connectionFlags struct {
	credentialFlags
	hosts  []string
	region string
}

func (f *connectionFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.hosts, "host", []string{defaultAddress}, "gRPC `address` of any node; separate several with commas")
	flags.StringVar(&f.region, "region", "", "the client's `region` (default: that of --host)")
	f.credentialFlags.register(command)
}

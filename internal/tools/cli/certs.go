package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/net/security"
)

const (
	defaultCertsDirectory = "certs"
	day                   = 24 * time.Hour
	authorityDayCount     = 3650
	leafDayCount          = 365
)

func newCertsCommand() *cobra.Command {
	return newParentCommand(&cobra.Command{
		Use:   "certs",
		Short: "Create a CA, node and client certificates, and tokens",
		Long: `Create a certificate authority (CA), node and client certificates, and tokens.
Running nodes pick up changed files within a second. Keep ca.key off the nodes.`,
		Example: `  tidemark certs create-ca
  tidemark certs create-node localhost 127.0.0.1
  tidemark certs create-client alice --role admin
  tidemark certs create-token dashboard --role reader`,
	}, newCreateAuthorityCommand(), newCreateNodeCommand(), newCreateClientCommand(), newCreateTokenCommand(), newRevokeTokenCommand())
}

// issueFlags are those of a command that writes a certificate and its key.
type issueFlags struct {
	options            security.IssueOptions
	dayCount           uint16
	authorityDirectory string
}

func (f *issueFlags) registerFlags(command *cobra.Command, defaultDayCount uint16) {
	command.Flags().StringVar(&f.options.Directory, "certs-dir", defaultCertsDirectory, "`directory` to write to")
	command.Flags().Uint16Var(&f.dayCount, "days", defaultDayCount, "`number` of days for which the certificate is valid")
	command.Flags().BoolVar(&f.options.ShouldOverwrite, "overwrite", false, "replace an existing certificate and key")
}

func (f *issueFlags) registerLeafFlags(command *cobra.Command) {
	f.registerFlags(command, leafDayCount)
	command.Flags().StringVar(&f.authorityDirectory, "ca-dir", "", "`directory` with ca.crt and ca.key (default: --certs-dir)")
}

// issueFiles runs write, and reports the files with the given base name.
func (f *issueFlags) issueFiles(command *cobra.Command, baseName string, write func(security.IssueOptions) error) error {
	f.options.Lifetime = time.Duration(f.dayCount) * day
	if err := write(f.options); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%w; pass --overwrite to replace it", err)
	} else if err != nil {
		return err
	}
	return printLine(command.OutOrStdout(), "Wrote %[1]s.crt and %[1]s.key in %s, valid until %s.",
		baseName, f.options.Directory, time.Now().Add(f.options.Lifetime).Format(time.DateOnly))
}

func (f *issueFlags) loadAuthority() (*security.Authority, error) {
	authority, err := security.LoadAuthority(cmp.Or(f.authorityDirectory, f.options.Directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; run 'tidemark certs create-ca' first, or pass --ca-dir", err)
	}
	return authority, err
}

func newCreateAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create-ca",
		Short:   "Create ca.crt and ca.key",
		Example: "  tidemark certs create-ca --certs-dir ca",
		Args:    requireArguments(),
	}
	var flags issueFlags
	flags.registerFlags(command, authorityDayCount)
	command.RunE = func(*cobra.Command, []string) error {
		return flags.issueFiles(command, "ca", func(options security.IssueOptions) error {
			_, err := security.CreateAuthority(options)
			return err
		})
	}
	return command
}

func newCreateNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create-node HOST...",
		Short:   "Create node.crt and node.key for the host names and IP addresses of a node",
		Example: "  tidemark certs create-node eu-1.example.com 127.0.0.1 --ca-dir ca --certs-dir eu-1",
		Args:    requireArguments("HOST..."),
	}
	var flags issueFlags
	flags.registerLeafFlags(command)
	command.RunE = func(_ *cobra.Command, hosts []string) error {
		authority, err := flags.loadAuthority()
		if err != nil {
			return err
		}
		return flags.issueFiles(command, "node", func(options security.IssueOptions) error { return authority.IssueNode(hosts, options) })
	}
	return command
}

// addRoleFlag adds --role, whose default is reader, and returns its getter.
func addRoleFlag(command *cobra.Command) func() security.Role {
	var name string
	addChoiceFlag(command, &name, "role", "what the client may do",
		security.RoleReader.String(), security.RoleWriter.String(), security.RoleAdmin.String(), security.RoleMonitor.String())
	return func() security.Role {
		role, _ := security.ParseClientRole(name) // The flag accepts only valid names.
		return role
	}
}

// addLimitFlags adds --prefix and --rate, and returns their getter.
func addLimitFlags(command *cobra.Command) func() (security.Limits, error) {
	var encoding byteEncoding
	encoding.registerFlags(command)
	prefixes := command.Flags().StringArray("prefix", nil, "permit only the keys with this `prefix`; may be repeated (default: all keys)")
	refuseEmptyFlags(command.Flags(), "prefix")
	rate := command.Flags().Int("rate", 0, "the most `keys` per second that each node reads or writes for this identity (default: no limit)")
	return func() (security.Limits, error) {
		limits := security.Limits{Rate: *rate}
		if command.Flags().Changed("rate") && *rate == 0 {
			return limits, errors.New("--rate is 0, expected a positive number; omit it for no limit")
		}
		for _, text := range *prefixes {
			prefix, err := encoding.decodeArgument("--prefix", text)
			if err != nil {
				return limits, err
			}
			limits.Prefixes = append(limits.Prefixes, prefix)
		}
		return limits, nil
	}
}

func newCreateClientCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create-client NAME",
		Short:   "Create client.NAME.crt and client.NAME.key",
		Example: "  tidemark certs create-client alice --role admin --ca-dir ca --certs-dir alice",
		Args:    requireArguments("NAME"),
	}
	var flags issueFlags
	flags.registerLeafFlags(command)
	getRole, getLimits := addRoleFlag(command), addLimitFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		authority, err := flags.loadAuthority()
		if err != nil {
			return err
		}
		if flags.options.Limits, err = getLimits(); err != nil {
			return err
		}
		return flags.issueFiles(command, "client."+arguments[0], func(options security.IssueOptions) error {
			return authority.IssueClient(arguments[0], getRole(), options)
		})
	}
	return command
}

func addTokenDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("certs-dir", defaultCertsDirectory, "`directory` of the tokens file, which every node needs a copy of")
}

func newCreateTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create-token NAME",
		Short:   "Print a new token, and add its hash to the tokens file",
		Long:    "Print a new token, and add its hash to the tokens file. The token itself is stored nowhere.",
		Example: "  tidemark certs create-token dashboard --role reader > dashboard.token\n  tidemark certs create-token billing --role writer --prefix billing/ --rate 5000",
		Args:    requireArguments("NAME"),
	}
	directory := addTokenDirectoryFlag(command)
	getRole, getLimits := addRoleFlag(command), addLimitFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		limits, err := getLimits()
		if err != nil {
			return err
		}
		token, err := security.CreateToken(*directory, arguments[0], getRole(), limits)
		if err != nil {
			return err
		}
		return printLine(command.OutOrStdout(), "%s", token)
	}
	return command
}

func newRevokeTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke-token NAME",
		Short:   "Remove a token from the tokens file",
		Example: "  tidemark certs revoke-token dashboard",
		Args:    requireArguments("NAME"),
	}
	directory := addTokenDirectoryFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := security.RevokeToken(*directory, arguments[0]); err != nil {
			return err
		}
		return printLine(command.OutOrStdout(), "Removed %q from the tokens file in %s. Copy that file to every node.", arguments[0], *directory)
	}
	return command
}

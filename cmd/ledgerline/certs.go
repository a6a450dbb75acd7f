package main

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/tools/supervisor"
)

// certsOptions are the flags that all of certs's subcommands share.
type certsOptions struct {
	dir, out string
	lifetime time.Duration
	asJSON   bool
}

func certsCommand() *cobra.Command {
	var options certsOptions
	command := &cobra.Command{
		Use:   "certs",
		Short: "Make, renew and list certificates",
		Long: `Make, renew and list certificates. Without a subcommand, list those in --dir.

Keep --dir, which holds the authority's key, off the nodes. Give each node a directory of
its own, made with --out. A running node picks up a renewed certificate within a second.`,
		Example: `  ledgerline certs init --dir ca
  ledgerline certs node db1.example.com 10.0.0.1 --dir ca --out db1
  ledgerline certs renew --dir ca --out db1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.list(command) },
	}
	flags := command.PersistentFlags()
	flags.StringVar(&options.dir, "dir", "certs", "the certificate authority's `directory`")
	flags.StringVar(&options.out, "out", "", "the `directory` of the certificates to make or renew (default: that of --dir)")
	flags.DurationVar(&options.lifetime, "lifetime", certs.DefaultLifetime, "how long those are valid")
	flags.BoolVar(&options.asJSON, "json", false, "print JSON")
	command.AddCommand(
		options.subcommand("init", "Make a certificate authority, and the administrator's certificate", cobra.NoArgs, certs.CreateAuthority,
			func(a *certs.Authority, to certs.Dir, _ []string) error {
				return a.IssueClient(to, supervisor.Administrator)
			}),
		options.subcommand("node HOST...", "Make the certificate of a node that has these names or IP addresses", cobra.MinimumNArgs(1), certs.OpenAuthority,
			func(a *certs.Authority, to certs.Dir, hosts []string) error { return a.IssueNode(to, hosts...) }),
		options.subcommand("client USER", "Make a certificate that logs in as a user, in place of a password", cobra.ExactArgs(1), certs.OpenAuthority,
			func(a *certs.Authority, to certs.Dir, user []string) error { return a.IssueClient(to, user[0]) }),
		options.subcommand("renew", "Renew the node's and the clients' certificates in a directory", cobra.NoArgs, certs.OpenAuthority,
			func(a *certs.Authority, to certs.Dir, _ []string) error { return a.Renew(to) }),
		&cobra.Command{Use: "list", Short: "List the certificates in a directory", Args: cobra.NoArgs, RunE: command.RunE},
	)
	return command
}

func (o *certsOptions) target() certs.Dir { return certs.Dir(cmp.Or(o.out, o.dir)) }

// subcommand returns a command that signs something, and then lists the directory that has it.
func (o *certsOptions) subcommand(use, short string, args cobra.PositionalArgs,
	open func(certs.Dir) (*certs.Authority, error), sign func(*certs.Authority, certs.Dir, []string) error,
) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: args, RunE: func(command *cobra.Command, args []string) error {
		if o.lifetime <= 0 {
			return fmt.Errorf("--lifetime must be positive, not %v", o.lifetime)
		}
		authority, err := open(certs.Dir(o.dir))
		if err != nil {
			return err
		}
		authority.Lifetime = o.lifetime
		if err := sign(authority, o.target(), args); err != nil {
			return err
		}
		return o.list(command)
	}}
}

func (o *certsOptions) list(command *cobra.Command) error {
	infos, err := o.target().List()
	if err != nil {
		return fmt.Errorf("%w; begin with \"ledgerline certs init\"", err)
	}
	if o.asJSON {
		return printJSON(command.OutOrStdout(), infos)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FILE\tKIND\tFOR\tEXPIRES")
	for _, info := range infos {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", info.File, info.Kind, strings.Join(info.Names, ", "), info.Expires.Format(time.DateOnly))
	}
	return table.Flush()
}

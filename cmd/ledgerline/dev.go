package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/internal/node"
	"ledgerline/internal/tools/demo"
	"ledgerline/internal/tools/supervisor"
)

const defaultDevPort = 5433

func devCommand() *cobra.Command {
	options := supervisor.Options{DefaultPort: defaultDevPort}
	var noRestart bool
	tuning := pflag.NewFlagSet("tuning", pflag.ContinueOnError)
	addTuningFlags(tuning, new(node.Config))
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine, until interrupted",
		Long: `Run a cluster of node processes on loopback, until interrupted.
Without --secure it has no passwords and no TLS.
Run again on the same directory, it brings the same cluster back.
DIR/cluster.json says how to reach each node, and how to start it again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			tuning.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					options.Flags = append(options.Flags, "--"+flag.Name, flag.Value.String())
				}
			})
			return withCluster(command, options, func(cluster *supervisor.Cluster) error {
				return serve(command.Context(), cluster, !noRestart, command.OutOrStdout())
			})
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.Nodes, "nodes", 0, "the number of nodes (default 3)")
	flags.IntVar(&options.Shards, "shards", 0, "the number of shards (default 4 for each node)")
	flags.StringVar(&options.Dir, "dir", "ledgerline-dev", "the cluster's `directory`")
	flags.IntVar(&options.Port, "port", 0, fmt.Sprintf("the first node's port; the others take the next ones (default %d)", defaultDevPort))
	flags.BoolVar(&options.Secure, "secure", false, "make certificates and a password, and require TLS and a login")
	flags.BoolVar(&noRestart, "no-restart", false, "leave a node that dies dead")
	flags.AddFlagSet(tuning)
	return command
}

func demoCommand() *cobra.Command {
	var keep bool
	var rows int64
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch an index being added under traffic, with no set-up",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dir, err := os.MkdirTemp("", "ledgerline-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			ctx, out := command.Context(), command.OutOrStdout()
			return withCluster(command, supervisor.Options{Dir: dir, Shards: demo.Shards}, func(cluster *supervisor.Cluster) error {
				if err := demo.Run(ctx, cluster, rows, out); err != nil || !keep {
					return err
				}
				return serve(ctx, cluster, true, out)
			})
		},
	}
	command.Flags().BoolVar(&keep, "keep", false, "leave the cluster running afterwards, until interrupted")
	command.Flags().Int64Var(&rows, "rows", demo.DefaultRows, "how many orders to load")
	return command
}

// withCluster runs nodes of this very program for as long as use runs.
func withCluster(command *cobra.Command, options supervisor.Options, use func(*supervisor.Cluster) error) (err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	cluster, err := supervisor.Open(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	began, out := time.Now(), command.OutOrStdout()
	fmt.Fprintf(out, "Starting %d nodes with %d shards in %s\n", len(cluster.Nodes), cluster.Shards, cluster.Dir)
	if err := cluster.Start(command.Context()); err != nil {
		return err
	}
	fmt.Fprintf(out, "All serve SQL, after %.1f s.\n", time.Since(began).Seconds())
	return use(cluster)
}

// serve says how to use a cluster, and looks after it until ctx ends.
func serve(ctx context.Context, cluster *supervisor.Cluster, restart bool, out io.Writer) error {
	first := cluster.Nodes[0]
	fmt.Fprintf(out, `
  Connect:  psql '%s'
  Status:   ledgerline status --dsn '%s'
  Console:  %s/
  Nodes:    %s

Press Ctrl-C to stop.
`, first.DSN, first.DSN, first.HTTP, cluster.ManifestPath())
	return cluster.Supervise(ctx, restart)
}

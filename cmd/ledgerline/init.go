package main

import (
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/nodehttp"
	"ledgerline/internal/tools/supervisor"
)

func initCommand() *cobra.Command {
	var address, certsDir string
	var alone bool
	command := &cobra.Command{
		Use:   "init --addr HOST:PORT",
		Short: "Found a new cluster, once its nodes have been started",
		Long: `Found a cluster of the nodes in one node's --join list, or finish a founding that was interrupted.
It changes nothing, and exits with 1, unless all of them answer within a minute and none belongs to a cluster.

Run it once, by hand, and never from a boot script: nodes that have lost their disks
look just like new ones, and would then begin an empty database in place of yours.`,
		Example: `  ledgerline init --addr a:5433 --certs /etc/ledgerline/certs`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return fmt.Errorf("--addr: %q is not of the form HOST:PORT", address)
			}
			node := nodehttp.Node{DSN: supervisor.DSN(address)}
			if dir := certs.Dir(certsDir); dir != "" {
				identity := dir.Client(supervisor.Administrator)
				if _, err := os.Stat(identity.Key); err != nil {
					identity = dir.Node()
				}
				node.DSN = supervisor.CertifiedDSN(address, dir, supervisor.Administrator, identity)
			}
			if err := admin.Init(command.Context(), node, alone); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "The cluster is founded.")
			return nil
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&address, "addr", "", "the `address` of one of the founders")
	flags.StringVar(&certsDir, "certs", "", "a `directory` with the administrator's certificate or a node's, if the nodes have --certs")
	flags.BoolVar(&alone, "alone", false, "confirm that a node with no --join is to be a new database by itself")
	_ = command.MarkFlagRequired("addr")
	return command
}

package main

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/admin"
)

var healthExits = map[admin.Health]error{admin.Degraded: exitStatus(1), admin.NotServing: exitStatus(2)}

func statusCommand() *cobra.Command {
	var dsns []string
	var asJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a cluster's health, and what to do if something is wrong",
		Long: `Show a cluster's nodes, shards and active jobs, what is wrong, and what to do about it.
It works during an outage too. The exit status is 0 if the cluster is healthy, 1 if it
is degraded, and 2 if it is not serving, in whole or in part, or cannot be asked.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if len(dsns) == 0 {
				return errors.New("--dsn is empty")
			}
			status := admin.Diagnose(command.Context(), dsns)
			if asJSON {
				err = printJSON(command.OutOrStdout(), status)
			} else {
				status.Print(command.OutOrStdout())
			}
			return cmp.Or(err, healthExits[status.Health])
		},
	}
	addDSNFlag(command.Flags(), &dsns)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

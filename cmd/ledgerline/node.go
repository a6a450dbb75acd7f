package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"ledgerline/internal/admin"
)

func nodeCommand() *cobra.Command {
	var dsns []string
	remove := &cobra.Command{
		Use:   "remove ID",
		Short: "Declare that a dead node will never return",
		Long: "Declare that a dead node will never return. Its replicas are rebuilt on live nodes, " +
			"and replicas that have restarted stop waiting to hear from it.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			id, err := strconv.Atoi(args[0])
			if err != nil {
				return fmt.Errorf("%q is not a node's id", args[0])
			}
			if err := admin.RemoveNode(command.Context(), dsns, id); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Node %d is removed. `ledgerline status` shows its replicas moving.\n", id)
			return nil
		},
	}
	addDSNFlag(remove.Flags(), &dsns)
	command := &cobra.Command{Use: "node", Short: "Change a cluster's nodes"}
	command.AddCommand(remove)
	return command
}

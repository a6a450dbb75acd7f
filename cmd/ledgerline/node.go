package main

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/admin"
)

func nodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node", Short: "Change a cluster's nodes"}
	command.AddCommand(drainCommand(), undrainCommand(), removeCommand())
	return command
}

func drainCommand() *cobra.Command {
	var wait bool
	command := changeNodeCommand(func(ctx context.Context, dsns []string, id int64, progress io.Writer) error {
		if err := admin.Drain(ctx, dsns, id); err != nil || !wait {
			return err
		}
		return admin.AwaitDrained(ctx, dsns, id, progress)
	})
	command.Use, command.Short = "drain ID", "Move a node's replicas to the others"
	command.Long = "Move a node's replicas to the others, and keep it empty until `node undrain`. " +
		"It goes on serving clients. The drain goes on if this command is interrupted."
	command.Flags().BoolVar(&wait, "wait", true, "show progress until the node is empty")
	return command
}

func undrainCommand() *cobra.Command {
	command := changeNodeCommand(func(ctx context.Context, dsns []string, id int64, _ io.Writer) error {
		return admin.Undrain(ctx, dsns, id)
	})
	command.Use, command.Short = "undrain ID", "Undo a drain, so that the node is given replicas again"
	return command
}

func removeCommand() *cobra.Command {
	command := changeNodeCommand(admin.Remove)
	command.Use, command.Short = "remove ID", "Give up a node for good"
	command.Long = "Give up a node for good. A live one is drained first. The replicas of one that is down are " +
		"rebuilt on live nodes, and replicas that have restarted stop waiting to hear from it."
	return command
}

// changeNodeCommand returns a command that changes a node, and then reports on it.
func changeNodeCommand(change func(ctx context.Context, dsns []string, id int64, progress io.Writer) error) *cobra.Command {
	var dsns []string
	var asJSON bool
	command := &cobra.Command{
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			ctx, out := command.Context(), command.OutOrStdout()
			id, err := strconv.ParseInt(args[0], 10, 32)
			if err != nil {
				return fmt.Errorf("%q is not a node's id", args[0])
			}
			if err := change(ctx, dsns, id, command.ErrOrStderr()); err != nil {
				return err
			}
			node, err := admin.ReadNode(ctx, dsns, id)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(out, node)
			}
			fmt.Fprintf(out, "Node %d is %s, and has %d replicas.\n", id, node.State, node.Replicas)
			return nil
		},
	}
	addDSNFlag(command.Flags(), &dsns)
	command.Flags().BoolVar(&asJSON, "json", false, "print the node as JSON")
	return command
}

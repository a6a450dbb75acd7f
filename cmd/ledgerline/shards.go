package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/admin"
)

func shardsCommand() *cobra.Command {
	command := &cobra.Command{Use: "shards", Short: "Change a cluster's shards"}
	command.AddCommand(splitCommand())
	return command
}

func splitCommand() *cobra.Command {
	var dsns []string
	var to int
	var wait bool
	command := &cobra.Command{
		Use:   "split --to N",
		Short: "Raise the number of shards, under traffic",
		Long: "Raise the number of shards, under traffic. This starts a job, which `ledgerline jobs` can pause, pace and cancel. " +
			"It goes on if this command is interrupted. The number can never be lowered.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, out := command.Context(), command.OutOrStdout()
			id, err := admin.SplitShards(ctx, dsns, to)
			if err != nil {
				return err
			}
			if !wait {
				fmt.Fprintf(out, "Job %d is splitting the shards.\n", id)
				return nil
			}
			if err := admin.AwaitJob(ctx, dsns, id, command.ErrOrStderr()); err != nil {
				return err
			}
			job, err := admin.ReadJob(ctx, dsns, id)
			if err == nil {
				fmt.Fprintf(out, "The cluster has %d shards.\n", job.RowsDone)
			}
			return err
		},
	}
	addDSNFlag(command.Flags(), &dsns)
	command.Flags().IntVar(&to, "to", 0, "the `number` of shards to have")
	command.Flags().BoolVar(&wait, "wait", true, "show progress until the job has ended")
	_ = command.MarkFlagRequired("to")
	return command
}

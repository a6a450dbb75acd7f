package main

import (
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/internal/admin"
	"ledgerline/internal/node"
	"ledgerline/internal/progress"
	"ledgerline/internal/supervisor"
)

func addDSNFlag(flags *pflag.FlagSet, dsns *[]string) {
	flags.StringSliceVar(dsns, "dsn", []string{supervisor.DSN(node.DefaultListen)}, "connection strings of one or more nodes, with commas between them")
}

func statusCommand() *cobra.Command {
	var dsns []string
	var asJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a cluster's nodes, shards and active jobs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := admin.ReadStatus(command.Context(), dsns)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), status)
			}
			status.Print(command.OutOrStdout())
			return nil
		},
	}
	addDSNFlag(command.Flags(), &dsns)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func jobsCommand() *cobra.Command {
	var dsns []string
	var asJSON, watch bool
	command := &cobra.Command{
		Use:   "jobs",
		Short: "List index changes, and follow those under way",
		Long:  "List index changes. On a terminal, first follow those under way with a progress bar.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, out := command.Context(), command.OutOrStdout()
			if watch && !asJSON {
				if err := admin.Watch(ctx, dsns, out, admin.Idle); err != nil || ctx.Err() != nil {
					return err
				}
			}
			jobs, err := admin.Jobs(ctx, dsns)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(out, jobs)
			}
			admin.PrintJobs(out, jobs)
			return nil
		},
	}
	addDSNFlag(command.Flags(), &dsns)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&watch, "watch", progress.IsTerminal(os.Stdout), "show progress until no job is active")
	return command
}

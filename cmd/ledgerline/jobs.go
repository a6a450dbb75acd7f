package main

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/progress"
)

// jobsOptions are the flags that jobs shares with its subcommands.
type jobsOptions struct {
	dsns   []string
	asJSON bool
}

func jobsCommand() *cobra.Command {
	var options jobsOptions
	var watch bool
	command := &cobra.Command{
		Use:   "jobs",
		Short: "List, follow and steer index changes",
		Long:  "List index changes. On a terminal, first follow those under way with a progress bar.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, out := command.Context(), command.OutOrStdout()
			if watch && !options.asJSON {
				if err := admin.Watch(ctx, options.dsns, out, admin.Idle); err != nil || ctx.Err() != nil {
					return err
				}
			}
			jobs, err := admin.Jobs(ctx, options.dsns)
			if err != nil {
				return err
			}
			if options.asJSON {
				return printJSON(out, jobs)
			}
			admin.PrintJobs(out, jobs)
			return nil
		},
	}
	addDSNFlag(command.PersistentFlags(), &options.dsns)
	command.PersistentFlags().BoolVar(&options.asJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&watch, "watch", progress.IsTerminal(os.Stdout), "show progress until no job is active")

	calling := func(function string) jobAction {
		return func(ctx context.Context, id int64, more []string) error {
			return admin.SteerJob(ctx, options.dsns, function, id, more...)
		}
	}
	command.AddCommand(
		options.subcommand("pause ID", "Stop a job where it is, keeping its work", 1, calling("pause_job")),
		options.subcommand("resume ID", "Let a paused job go on", 1, calling("resume_job")),
		options.subcommand("cancel ID", "Roll a build back", 1, calling("cancel_job")),
		options.subcommand("pace ID auto|full", "Let a build yield to the traffic, or take every core", 2, calling("set_pace")),
		options.subcommand("wait ID", "Wait until a job has ended, and fail if it has", 1, func(ctx context.Context, id int64, _ []string) error {
			return admin.AwaitJob(ctx, options.dsns, id, command.ErrOrStderr())
		}),
	)
	return command
}

type jobAction func(ctx context.Context, id int64, more []string) error

// subcommand returns a command that acts on a job, and then reports on it.
func (o *jobsOptions) subcommand(use, short string, arguments int, act jobAction) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(arguments), RunE: func(command *cobra.Command, args []string) error {
		id, err := strconv.ParseInt(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not a job's id", args[0])
		}
		if err := act(command.Context(), id, args[1:]); err != nil {
			return err
		}
		job, err := admin.ReadJob(command.Context(), o.dsns, id)
		if err != nil {
			return err
		}
		if o.asJSON {
			return printJSON(command.OutOrStdout(), job)
		}
		admin.PrintJobs(command.OutOrStdout(), []admin.Job{job})
		return nil
	}}
}

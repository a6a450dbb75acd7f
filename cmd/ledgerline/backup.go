package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/supervisor"
)

func backupCommand() *cobra.Command {
	var options backup.Options
	command := copyingCommand(&options, "Backed up", backup.Backup)
	command.Use, command.Short = "backup --to DIR-OR-URL", "Copy one consistent snapshot of a running cluster to a directory or a bucket"
	command.Long = `Copy one consistent snapshot of a running cluster to a directory or a bucket: its tables, indexes,
sequences and users. All nodes send rows at once, and yield to the traffic as an index build does.
If it is interrupted, the same command goes on from there.

A URL is s3://bucket/prefix. It needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE.
Unless the storage is Amazon's, set AWS_ENDPOINT_URL, or endpoint_url in the profile.`
	command.AddCommand(verifyCommand(), pruneCommand())
	flags := command.Flags()
	flags.StringVar(&options.Dir, "to", "", "a new or empty `directory`, or s3://bucket/prefix")
	flags.BoolVar(&options.Incremental, "incremental", false, "add the changes since the backup that is there, and have the cluster keep those to come")
	flags.DurationVar(&options.FullEvery, "full-every", 0, "with --incremental: follow the increment with a full backup once the last is this old")
	flags.BoolVar(&options.FullPace, "full-pace", false, "do not yield to the traffic")
	flags.DurationVar(&options.ResumeFor, "resume-for", backup.DefaultResumeFor, "how long the cluster keeps the snapshot, and so all later versions of rows, after an interruption")
	_ = command.MarkFlagRequired("to")
	return command
}

func verifyCommand() *cobra.Command {
	options, scratch := backup.Options{RetryTimeout: backup.DefaultRetryTimeout}, ""
	command := &cobra.Command{
		Use: "verify --from DIR-OR-URL", Short: "Check that a backup can be restored", Args: cobra.NoArgs,
		Long: `Check that a backup is finished, and that each file has its checksum and unpacks to its number of rows.
With --restore-in, also restore it into a temporary node, which tries every statement, row, index and constraint.`,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Progress = command.ErrOrStderr()
			return summarize(command, "Verified", func(ctx context.Context) (backup.Summary, error) {
				if scratch == "" {
					return backup.Verify(ctx, options.Dir)
				}
				return withTemporaryNode(ctx, scratch, func(dsns []string) (backup.Summary, error) {
					options.DSNs = dsns
					return backup.Restore(ctx, options)
				})
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Dir, "from", "", "the backup's `directory` or URL")
	flags.StringVar(&scratch, "restore-in", "", "a `directory` with room for one copy of the data")
	flags.Bool("json", false, "print JSON")
	_ = command.MarkFlagRequired("from")
	return command
}

func pruneCommand() *cobra.Command {
	var from string
	var keep time.Duration
	command := &cobra.Command{
		Use: "prune --from DIR-OR-URL --keep INTERVAL", Short: "Remove the backups that no recent moment needs", Args: cobra.NoArgs,
		Long: `Remove all that comes before the last full backup that is older than --keep, once that one has been verified.
Every moment since then that could be restored still can.`,
		RunE: func(command *cobra.Command, _ []string) error {
			if keep < 0 {
				return errors.New("--keep cannot be negative")
			}
			removed, left, err := backup.Prune(command.Context(), from, time.Now().Add(-keep))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Removed %d files. The backup takes %s, and covers %s.\n",
				removed, humanize.Bytes(uint64(left.Bytes)), strings.Join(left.Covers, ", and "))
			return err
		},
	}
	command.Flags().StringVar(&from, "from", "", "the backup's `directory` or URL")
	command.Flags().DurationVar(&keep, "keep", 0, "how far back a restore must reach, such as 720h")
	_, _ = command.MarkFlagRequired("from"), command.MarkFlagRequired("keep")
	return command
}

// withTemporaryNode starts a node that is gone afterwards. It asks for a login, since other users of the machine can reach it.
func withTemporaryNode[T any](ctx context.Context, scratch string, use func(dsns []string) (T, error)) (none T, err error) {
	node := supervisor.Options{Nodes: 1, Secure: true}
	if node.Binary, err = os.Executable(); err != nil {
		return none, err
	}
	if node.Dir, err = os.MkdirTemp(scratch, "ledgerline-trial"); err != nil {
		return none, err
	}
	defer os.RemoveAll(node.Dir)
	cluster, err := supervisor.Open(node)
	if err != nil {
		return none, err
	}
	defer cluster.Close()
	if err := cluster.Start(ctx); err != nil {
		return none, err
	}
	return use(cluster.DSNs())
}

func restoreCommand() *cobra.Command {
	var options backup.Options
	var verifyOnly bool
	command := copyingCommand(&options, "Restored", backup.Restore)
	command.Use, command.Short = "restore --from DIR-OR-URL", "Load a backup into an empty cluster of any size, or one table into a live cluster"
	command.Long = `Load a backup into an empty cluster of any size. A damaged or unfinished backup is refused
before anything is written. If it is interrupted, the same command goes on from there.

With --table, load that table with its indexes, checks and sequences into any cluster. It appears once it
is whole, and replaces nothing. Its foreign keys, triggers, views, owner and privileges are only printed.`
	restore := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if !verifyOnly {
			return restore(command, args)
		}
		return summarize(command, "Verified", func(ctx context.Context) (backup.Summary, error) { return backup.Verify(ctx, options.Dir) })
	}
	command.Flags().StringVar(&options.Dir, "from", "", "the backup's `directory` or URL")
	command.Flags().StringVar(&options.At, "at", "", "the `time` to restore, with its zone, or a timestamp (default the latest)")
	command.Flags().StringVar(&options.Table, "table", "", "restore only this table: `[[DATABASE.]SCHEMA.]NAME`, as in SQL")
	command.Flags().StringVar(&options.As, "as", "", "with --table: its new `[SCHEMA.]NAME`")
	command.Flags().BoolVar(&verifyOnly, "verify-only", false, "check the backup's files, and connect to nothing")
	_ = command.MarkFlagRequired("from")
	return command
}

// copyingCommand returns a command with the flags that backup and restore share.
func copyingCommand(options *backup.Options, did string, run func(context.Context, backup.Options) (backup.Summary, error)) *cobra.Command {
	command := &cobra.Command{Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		options.Progress = command.ErrOrStderr()
		return summarize(command, did, func(ctx context.Context) (backup.Summary, error) { return run(ctx, *options) })
	}}
	flags := command.Flags()
	addDSNFlag(flags, &options.DSNs)
	flags.IntVar(&options.Streams, "streams", 0, "how many connections copy at once (default a few for each node)")
	flags.DurationVar(&options.RetryTimeout, "give-up-after", backup.DefaultRetryTimeout, "how long to keep trying a step that fails")
	flags.Bool("json", false, "print JSON")
	return command
}

func summarize(command *cobra.Command, did string, run func(context.Context) (backup.Summary, error)) error {
	began := time.Now()
	s, err := run(command.Context())
	if err != nil {
		return err
	}
	if asJSON, _ := command.Flags().GetBool("json"); asJSON {
		return printJSON(command.OutOrStdout(), s)
	}
	seconds := time.Since(began).Seconds()
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s %s rows of %d tables in %.1f s (%s rows a second). The backup takes %s, and is as of %s.\n",
		did, humanize.Comma(s.Rows), s.Tables, seconds, humanize.Comma(int64(float64(s.Rows)/seconds)), humanize.Bytes(uint64(s.Bytes)), s.TakenAt.Format(time.RFC3339))
	if covers := strings.Join(s.Covers, ", and "); err == nil && strings.Contains(covers, " ") {
		_, err = fmt.Fprintf(command.OutOrStdout(), "Its increments have %s changes to those rows. It covers %s.\n", humanize.Comma(s.Changes), covers)
	}
	return err
}

package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/pgimport"
)

func importCommand() *cobra.Command {
	var options pgimport.Options
	var check bool
	command := &cobra.Command{
		Use: "import --from POSTGRES_DSN", Short: "Copy a running PostgreSQL database, and follow its changes", Args: cobra.NoArgs,
		Long: `Copy a running PostgreSQL database into an empty one, and compare the two. It needs pg_dump.
With --follow, keep the copy up to date until interrupted. To switch, stop the writes to PostgreSQL, and run
the command again without --follow. That compares both sides, sets the sequences, and adds the foreign keys
and triggers. If it is interrupted, the same command goes on from there.`,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Progress, options.Streams = command.ErrOrStderr(), max(options.Streams, 1)
			if check {
				return checkImport(command, options)
			}
			switch summary, err := pgimport.Import(command.Context(), options); {
			case options.Follow && command.Context().Err() != nil:
				command.Println("Stopped. PostgreSQL keeps its WAL until the import goes on. To finish it, run the command without --follow.")
				return nil
			case err != nil:
				return err
			default:
				_, err = fmt.Fprintf(command.OutOrStdout(), "Imported %d tables. Their %s rows equal the source's.\n", summary.Tables, humanize.Comma(summary.Rows))
				return err
			}
		},
	}
	flags := command.Flags()
	addDSNFlag(flags, &options.DSNs)
	flags.StringVar(&options.From, "from", "", "the connection `string` of the PostgreSQL database")
	flags.BoolVar(&check, "check", false, "only list what an import would refuse, by trying the schema in a temporary node")
	flags.BoolVar(&options.Follow, "follow", false, "keep the copy up to date")
	flags.BoolVar(&options.ByteOrder, "byte-order", false, "accept a source that sorts text by a language's rules: here it sorts by bytes")
	flags.StringVar(&options.PgDump, "pg-dump", "pg_dump", "the `program` that reads the schema")
	flags.IntVar(&options.Streams, "streams", 8, "how many connections write rows at once")
	flags.DurationVar(&options.RetryTimeout, "give-up-after", backup.DefaultRetryTimeout, "how long to keep trying without progress")
	_ = command.MarkFlagRequired("from")
	return command
}

func checkImport(command *cobra.Command, options pgimport.Options) error {
	obstacles, err := withTemporaryNode(command.Context(), "", func(dsns []string) ([]string, error) {
		options.DSNs = dsns
		return pgimport.Check(command.Context(), options)
	})
	if err != nil {
		return err
	}
	for _, obstacle := range obstacles {
		fmt.Fprintf(command.OutOrStdout(), "%s\n\n", obstacle)
	}
	if len(obstacles) > 0 {
		return fmt.Errorf("obstacles to an import: %d", len(obstacles))
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), "Nothing in the source's settings or schema stands in the way. Its rows have not been read.")
	return err
}

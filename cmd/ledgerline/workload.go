package main

import (
	"errors"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/workload"
)

func workloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "workload",
		Short: "Run the Tallow benchmark against Ledgerline or PostgreSQL",
	}
	command.AddCommand(loadCommand(), runCommand(), clientCommand(), stepCommand())
	return command
}

func loadCommand() *cobra.Command {
	var options workload.LoadOptions
	command := &cobra.Command{
		Use:   "load",
		Short: `Replace the table "orders" with new data`,
		Long: `Replace the table "orders" with new data.

Many processes can share a load: give each the same flags and a --part of its own,
and start them in any order. Part 0 ends last, when the table is whole and indexed.
A part that was interrupted goes on when its command is run again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				if options.Parts > 1 {
					return errors.New("the parts of a load need the same --seed")
				}
				options.Seed = rand.Int64N(1 << 31)
			}
			return workload.Load(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	addDSNFlag(flags, &options.DSNs)
	flags.Int64Var(&options.Rows, "rows", 1_000_000, "how many orders to load")
	flags.Int64Var(&options.Seed, "seed", 0, "what the data is made from (default: a new one each time)")
	flags.IntVar(&options.Connections, "connections", 8, "how many connections load at once")
	flags.Int64Var(&options.BatchRows, "batch", workload.DefaultBatchRows, "about how many `rows` a COPY has at most")
	flags.IntVar(&options.Parts, "parts", 1, "how many processes share the load")
	flags.IntVar(&options.Part, "part", 0, "which of them this is, from 0")
	flags.BoolVar(&options.IndexFirst, "index-first", false, "make the indexes before the load, which then maintains them")
	return command
}

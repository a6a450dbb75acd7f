package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/workload"
	"ledgerline/internal/tools/workload/floor"
	"ledgerline/internal/tools/workload/report"
)

func workloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "workload",
		Short: "Run the Tallow benchmark against Ledgerline or PostgreSQL",
	}
	command.AddCommand(loadCommand(), runCommand(), judgeCommand(), clientCommand(), stepCommand(), floorCommand())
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

func judgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "judge FILE...",
		Short: "Pool the runs of a series and their controls, and say whether the traffic was harmed",
		Long: `Pool the files that "run --out" has written, and say whether the traffic was harmed.
The exit status is 1 if an answer or an audit was wrong; harm to latency is only reported.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			runs := make([]*report.Run, len(paths))
			for i, path := range paths {
				encoded, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				runs[i] = new(report.Run)
				if err := json.Unmarshal(encoded, runs[i]); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			series, err := report.JudgeSeries(runs)
			if err != nil {
				return err
			}
			series.Print(command.OutOrStdout())
			if series.Verdict == report.Wrong {
				return errWrongAnswer
			}
			return nil
		},
	}
}

func floorCommand() *cobra.Command {
	var config floor.Config
	var address string
	command := &cobra.Command{
		Use:   "floor --listen ADDRESS --servers ADDRESSES --index N",
		Short: "Serve the traffic's messages and syncs with no database, to show what the machines allow",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			return floor.Serve(command.Context(), listener, config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&address, "listen", "127.0.0.1:5435", "the `address` to listen at")
	flags.StringSliceVar(&config.Servers, "servers", nil, "the `addresses` of all such servers, in the same order everywhere")
	flags.IntVar(&config.Index, "index", 0, "this one's place among them, from 0")
	flags.StringVar(&config.Dir, "dir", ".", "a `directory` on the disk that a node would use")
	return command
}

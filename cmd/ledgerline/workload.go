package main

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/workload"
	"ledgerline/internal/workload/report"
)

func workloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "workload",
		Short: "Run the Tallow benchmark against Ledgerline or PostgreSQL",
	}
	command.AddCommand(loadCommand(), runCommand(), clientCommand())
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

func runCommand() *cobra.Command {
	var options workload.RunOptions
	var asJSON bool
	var jsonPath, plotPath string
	command := &cobra.Command{
		Use:   "run",
		Short: "Add an index and drop one under traffic, and say whether that harmed it",
		Long: `Send traffic at a set rate, add an index, drop a stale one, and audit the result.
The exit status is 1 if an answer or the audit was wrong; harm to latency is only reported.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Rate > 0 && !command.Flags().Changed("peak-after") {
				options.PeakAfter = 0
			}
			result, err := workload.Run(command.Context(), options, command.ErrOrStderr())
			if err != nil {
				return err
			}
			return publish(result, command.OutOrStdout(), asJSON, jsonPath, plotPath)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	addDSNFlag(flags, &options.DSNs)
	flags.StringVar((*string)(&options.Variant), "variant", string(workload.Plain), "the index to build: plain, unique, duplicates (a unique one that must fail) or empty (on an empty table)")
	flags.Float64Var(&options.Rate, "rate", 0, "requests a second (default: measure the peak, and offer a share of it)")
	flags.Float64Var(&options.PeakShare, "peak-share", 0.5, "that share")
	flags.IntVar(&options.Writes, "writes", workload.TallowWrites, "the `percent` of requests that write")
	flags.IntVar(&options.Connections, "connections", 64, "how many connections, in all")
	flags.IntVar(&options.Processes, "processes", 2, "how many client processes")
	flags.StringVar(&options.Listen, "listen", "", "wait at this `address` for the client processes, instead of starting them")
	flags.DurationVar(&options.Peak, "peak", 10*time.Second, "how long to measure the peak")
	flags.DurationVar(&options.WarmUp, "warm-up", 5*time.Second, "how long to warm up")
	flags.DurationVar(&options.Before, "before", 15*time.Second, "how long to measure before the build")
	flags.DurationVar(&options.After, "after", 10*time.Second, "how long to measure after the build")
	flags.DurationVar(&options.PeakAfter, "peak-after", 10*time.Second, "how long to measure the peak at the end, if --rate is not given")
	flags.DurationVar(&options.Ceiling, "ceiling", report.DefaultCeiling, "the limit on p99 in every phase")
	flags.BoolVar(&asJSON, "json", false, "print JSON instead of a table")
	flags.StringVar(&jsonPath, "out", "", "also write the JSON to this `file`")
	flags.StringVar(&plotPath, "plot", "", "write an SVG of latency over time to this `file`")
	return command
}

func publish(result *report.Run, out io.Writer, asJSON bool, jsonPath, plotPath string) error {
	var encoded bytes.Buffer
	err := printJSON(&encoded, result)
	if asJSON {
		_, _ = out.Write(encoded.Bytes())
	} else {
		_, _ = io.WriteString(out, "\n")
		result.Print(out)
	}
	if jsonPath != "" {
		err = errors.Join(err, os.WriteFile(jsonPath, encoded.Bytes(), 0o644))
	}
	if plotPath != "" {
		err = errors.Join(err, os.WriteFile(plotPath, result.Plot(), 0o644))
	}
	if !result.Correct {
		err = errors.Join(err, errors.New("the database gave a wrong answer"))
	}
	return err
}

func clientCommand() *cobra.Command {
	var dsns []string
	var coordinator string
	command := &cobra.Command{
		Use:   "client --coordinator ADDRESS",
		Short: `Send a share of the traffic of a "run --listen" on another machine`,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			conn, err := net.Dial("tcp", coordinator)
			if err != nil {
				return err
			}
			return workload.ServeClient(command.Context(), conn, dsns)
		},
	}
	addDSNFlag(command.Flags(), &dsns)
	command.Flags().StringVar(&coordinator, "coordinator", "", "the `address` that the run listens at")
	_ = command.MarkFlagRequired("coordinator")
	return command
}

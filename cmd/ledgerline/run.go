package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/internal/resource/tuning"
	"ledgerline/internal/tools/workload"
	"ledgerline/internal/tools/workload/orders"
	"ledgerline/internal/tools/workload/report"
)

var errWrongAnswer = errors.New("the database gave a wrong answer")

func runCommand() *cobra.Command {
	var options workload.RunOptions
	var to outputs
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
			return errors.Join(err, to.publish(result, command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	addRunFlags(flags, &options, &to)
	flags.Float64Var(&options.Rate, "rate", 0, "requests a second (default: measure the peak, and offer a share of it)")
	flags.Float64Var(&options.PeakShare, "peak-share", 0.5, "that share")
	flags.IntVar(&options.Processes, "processes", 2, "how many client processes to start, unless --clients is given")
	flags.DurationVar(&options.Peak, "peak", 10*time.Second, "how long to measure the peak")
	flags.DurationVar(&options.PeakAfter, "peak-after", 10*time.Second, "how long to measure the peak at the end, if --rate is not given")
	return command
}

func stepCommand() *cobra.Command {
	var options workload.RunOptions
	var to outputs
	var buildIn time.Duration
	command := &cobra.Command{
		Use:   "step NAME --clients ADDRESSES",
		Short: "Run one step of the benchmark, with clients that stay up between steps",
		Long: `Run one step of the benchmark. Give every step the same --clients, in the same order.

  ping       a bare round trip between the clients
  peak       the highest rate that is held, searching from --rate
  traffic    traffic alone, flat out unless --rate is given
  floor      the same, sent to the floor in place of the database
  tallow     before, during and after a build, and the drop if the stale index is there
  duplicate  a unique build that one duplicate on --shard must undo
  audit      every acknowledged write is there, and each index equals the table
  check      ledgerline.check_index of each index`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			options.BuildAt, options.ProfilePrefix = time.Now().Add(buildIn), strings.TrimSuffix(to.json, ".json")+"-"
			result, err := workload.Step(command.Context(), args[0], options, command.ErrOrStderr())
			return errors.Join(err, to.publish(result, command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	addRunFlags(flags, &options, &to)
	flags.Float64Var(&options.Rate, "rate", 0, "requests a second")
	flags.DurationVar(&options.Length, "length", 10*time.Second, "how long traffic alone is measured")
	flags.DurationVar(&options.Peak, "peak", time.Minute, "how long to search for the peak")
	flags.DurationVar(&options.Stage, "stage", 5*time.Second, "how long each rate of that search is offered")
	flags.DurationVar(&options.PeakLimit, "peak-p99", 100*time.Millisecond, "the limit on p99 for a rate to count as held")
	flags.DurationVar(&buildIn, "build-in", 0, "begin the build this long from now, so that faults can be timed to it")
	flags.IntVar(&options.Shard, "shard", 0, "the shard to plant the duplicate on")
	flags.StringSliceVar(&options.Profile, "profile", nil, "`addresses` of nodes whose CPU to profile, into files beside that of --out")
	flags.StringVar(&options.ProfilePhase, "profile-phase", report.Steady, "the `phase` at whose start to do so")
	return command
}

func addRunFlags(flags *pflag.FlagSet, options *workload.RunOptions, to *outputs) {
	flags.SortFlags = false
	addDSNFlag(flags, &options.DSNs)
	flags.StringSliceVar(&options.Clients, "clients", nil, "`addresses` at which a \"workload client\" listens")
	flags.StringVar((*string)(&options.Variant), "variant", string(workload.Plain), "the index to build: plain, unique, duplicates (a unique one that must fail), empty (on an empty table), three (at once) or control (none)")
	flags.IntVar(&options.Writes, "writes", workload.TallowWrites, "the `percent` of requests that write")
	flags.Float64Var(&options.Busiest, "busiest", orders.TallowBusiest, "the `percent` of requests that go to the busiest order")
	flags.IntVar(&options.Connections, "connections", 64, "how many connections, in all")
	flags.IntVar(&options.MaxConnections, "max-connections", 0, "when sending flat out for the peak, double the connections up to this many, and keep the best number")
	flags.DurationVar(&options.WarmUp, "warm-up", 5*time.Second, "how long to warm up")
	flags.DurationVar(&options.Before, "before", 30*time.Second, "how long to measure before the build")
	flags.DurationVar(&options.After, "after", 20*time.Second, "how long to measure between the build and the drop")
	flags.BoolVar(&options.AwaitCollection, "await-collection", false, "warm up until a random time after garbage collection has begun")
	flags.DurationVar(&options.SameMix, "same-mix", 0, "how long to measure between the build and \"after\", with no request that reads the new index")
	flags.DurationVar(&options.Ceiling, "ceiling", report.DefaultCeiling, "the limit on p99 in every phase")
	flags.DurationVar(&options.Timeout, "timeout", workload.DefaultTimeout, "when to give up, and report what was measured")
	flags.DurationVar(&options.ClientTimeout, "client-timeout", workload.DefaultClientTimeout, "how long a client may be silent before it is left out")
	flags.BoolVar(&to.asJSON, "json", false, "print JSON instead of a table")
	flags.StringVar(&to.json, "out", "", "also write the JSON to this `file`")
	flags.StringVar(&to.plot, "plot", "", "write an SVG of latency over time to this `file`")
}

// outputs says where a result goes.
type outputs struct {
	asJSON     bool
	json, plot string // paths
}

func (to outputs) publish(result *report.Run, out io.Writer) error {
	if result == nil {
		return nil
	}
	var encoded bytes.Buffer
	err := printJSON(&encoded, result)
	if to.json != "" {
		err = errors.Join(err, os.WriteFile(to.json, encoded.Bytes(), 0o644))
	}
	if to.asJSON {
		_, _ = out.Write(encoded.Bytes())
	} else {
		_, _ = io.WriteString(out, "\n")
		result.Print(out)
	}
	if to.plot != "" && result.Phase(report.Before) != nil {
		err = errors.Join(err, os.WriteFile(to.plot, result.Plot(), 0o644))
	}
	if !result.Correct {
		err = errors.Join(err, errWrongAnswer)
	}
	return err
}

func clientCommand() *cobra.Command {
	var dsns []string
	var address, floor string
	var overflow []string
	var untilEOF bool
	command := &cobra.Command{
		Use:   "client --listen ADDRESS",
		Short: `Send a share of the traffic, for a "run" or "step" with --clients`,
		Long: `Send a share of the traffic, and remember what was acknowledged from one step to the next.
It prints the address that it listens at. Anybody who reaches that can steer the benchmark.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			tuning.SetTimerSlack(command.Context(), tuning.ClientSlack, startAgain)
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), listener.Addr())
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if untilEOF {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin())
					cancel()
				}()
			}
			return workload.ServeClient(ctx, listener, dsns, overflow, floor)
		},
	}
	addDSNFlag(command.Flags(), &dsns)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:0", "the `address` to listen at")
	command.Flags().Var(&dsnList{dsns: &overflow}, "overflow-dsn", "nodes that get half of the connections, and requests only while the other half is busy")
	command.Flags().StringVar(&floor, "floor", "", "the `address` of a \"workload floor\", for the step of that name")
	command.Flags().BoolVar(&untilEOF, "until-eof", false, "exit when standard input ends")
	return command
}

package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"ledgerline/internal/tools/torture"
	"ledgerline/internal/tools/torture/history"
)

func tortureCommand() *cobra.Command {
	var config torture.Config
	var asJSON bool
	var recorded, plan string
	command := &cobra.Command{
		Use:   "torture",
		Short: "Check the promises against a cluster under load and faults",
		Long: `Start a cluster, send traffic, change indexes without pause and inject faults drawn
from the seed. When it has recovered, time the writes under some builds against a
control table. Then check all that the clients saw against docs/GUARANTEES.md.
Exit 1 if the run does not pass, keeping its plan, its history and the nodes' logs.

Partitions, power cuts, drift and bad disks need a binary built with -tags faults.
With --dsn it checks a cluster that is already running, and injects no faults:
that is for you to do. All nodes must be up when it starts, and again when the
duration is over. It replaces four tables whose names begin with tortureSEED_.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			var report *torture.Report
			if recorded != "" {
				h, err := history.Load(recorded)
				if err != nil {
					return err
				}
				report = torture.Judge(h)
			} else if report, err = runTorture(command, config, plan); err != nil {
				return err
			}
			if asJSON {
				err = printJSON(command.OutOrStdout(), report)
			} else {
				_, err = fmt.Fprintln(command.OutOrStdout(), report)
			}
			if !report.Passed {
				return errors.New("the run did not pass")
			}
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Uint64Var(&config.Seed, "seed", 1, "decides the cluster's shape, the traffic and the faults")
	flags.DurationVar(&config.Duration, "duration", 90*time.Second, "how long the faults go on")
	flags.Var(&dsnList{dsns: &config.DSNs}, "dsn", "connection strings of all nodes of a running cluster, with commas between them")
	flags.StringVar(&config.Dir, "dir", "", "an empty `directory` to keep the run in (default: a temporary one, removed if the run passes)")
	flags.IntVar(&config.Rate, "rate", torture.DefaultRate, "transactions a second, at most")
	flags.IntVar(&config.Nodes, "nodes", 0, "the number of nodes (default: by the seed)")
	flags.IntVar(&config.Shards, "shards", 0, "the number of shards (default: by the seed)")
	flags.DurationVar(&config.Lease, "lease", 0, "how long a schema lease lasts (default: by the seed)")
	flags.StringSliceVar(&config.Faults, "faults", nil, "draw only these kinds of fault, such as kill,old-disk")
	flags.StringSliceVar(&config.Switches, "switch", nil, "switches of internal/base/fault to set in every node, such as a safeguard's")
	flags.BoolVar(&config.Secure, "secure", false, "run the cluster with TLS and a password")
	for _, variant := range config.Variants() {
		flags.BoolVar(variant.On, variant.Name, false, variant.Meaning)
	}
	flags.StringVar(&plan, "plan", "", "follow the plan in this `file`, which an earlier run left, instead of a seed")
	flags.StringVar(&recorded, "history", "", "run nothing, and check the history in this `file` again")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	for _, planned := range []string{"seed", "dsn", "nodes", "shards", "lease", "faults"} {
		command.MarkFlagsMutuallyExclusive("plan", planned)
	}
	return command
}

func runTorture(command *cobra.Command, config torture.Config, plan string) (report *torture.Report, err error) {
	if plan != "" {
		if config.Plan, err = torture.LoadPlan(plan); err != nil {
			return nil, err
		}
	}
	if config.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	temporary := config.Dir == ""
	if temporary {
		if config.Dir, err = os.MkdirTemp("", "ledgerline-torture-"); err != nil {
			return nil, err
		}
	}
	report, err = torture.Run(command.Context(), config)
	if temporary && (command.Context().Err() != nil || err == nil && report.Passed) {
		return report, errors.Join(err, os.RemoveAll(config.Dir))
	}
	if temporary {
		fmt.Fprintln(command.ErrOrStderr(), "The history and the logs are in", config.Dir)
	}
	return report, err
}

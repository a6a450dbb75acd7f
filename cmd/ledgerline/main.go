// Command ledgerline is a node of the database, and the tools around it. Each
// subcommand only reads its flags and calls a package under internal.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"ledgerline/internal/base/build"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal does not wait for a clean end.

	root := &cobra.Command{
		Use:   "ledgerline",
		Short: "A sharded, replicated SQL database that adds and drops indexes under live traffic",
		// Usage helps with a wrong flag, but would bury any later error.
		PersistentPreRun:  func(command *cobra.Command, _ []string) { command.SilenceUsage = true },
		Version:           build.Read().Version,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
	}
	cobra.EnableCommandSorting = false
	root.AddCommand(demoCommand(), devCommand(), startCommand(), initCommand(), statusCommand(), jobsCommand(), nodeCommand(), shardsCommand(), certsCommand(),
		backupCommand(), restoreCommand(), importCommand(), workloadCommand(), tortureCommand(), versionCommand(), workerCommand())
	if err := root.ExecuteContext(ctx); err != nil {
		if status, ok := errors.AsType[exitStatus](err); ok {
			os.Exit(int(status))
		}
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		fmt.Fprintln(os.Stderr, "ledgerline:", err)
		os.Exit(1)
	}
}

// An exitStatus ends a command that has said all that there is to say.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

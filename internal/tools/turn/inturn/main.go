// Inturn runs a command once the machine has room for it. It gives a turn (see package turn) to
// what takes none by itself: a seed of the simulation or, under "go test -exec", a package of unit tests.
// After a package of tests it prints the CPU time.
package main

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"ledgerline/internal/tools/tier"
	"ledgerline/internal/tools/turn"
)

// nodes is what a busy core counts for.
const nodes = 4

func main() {
	if len(os.Args) < 2 {
		fmt.Fprintln(os.Stderr, "usage: inturn COMMAND [ARGUMENT ...]")
		os.Exit(2)
	}
	err := run(exec.Command(os.Args[1], os.Args[2:]...))
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		os.Exit(exit.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(command *exec.Cmd) error {
	info, err := buildinfo.ReadFile(command.Path)
	if err != nil {
		info = &debug.BuildInfo{} // not a Go program
	}
	// Those tests take a turn for each cluster. To hold another meanwhile could deadlock.
	if !strings.HasPrefix(info.Path, "ledgerline/test/") {
		race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
		held, err := turn.Await(turn.Work{Nodes: nodes, Race: race})
		if err != nil {
			return err
		}
		defer held.End()
	}
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGQUIT, syscall.SIGTERM) // "go test" asks a hung test for its stacks
	if err := command.Start(); err != nil {
		return err
	}
	go func() { _ = command.Process.Signal(<-signals) }()
	err = command.Wait()
	if process := command.ProcessState; process != nil && strings.HasSuffix(command.Path, ".test") {
		fmt.Printf(tier.CPUTimeFormat, (process.UserTime() + process.SystemTime()).Seconds())
	}
	return err
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/node"
	"ledgerline/internal/resource/crash"
	"ledgerline/internal/resource/tuning"
	"ledgerline/internal/sql/settings"
)

func startCommand() *cobra.Command {
	config := node.Config{Command: os.Args}
	var logFormat string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "start --dir DIR",
		Short: "Run one node",
		Long: `Run one node. With no --listen, --advertise or --join, it is a whole database on loopback.
Otherwise a node with an empty directory only waits to join a cluster.

To found one, give every node the same --join list, which names them all, and run "ledgerline init" once.
A node that is not in its own list joins the cluster of those that are.
To grow from one node, restart that one too, with a --join that names the new ones.
SQL, HTTP and the traffic between nodes all use the one port of --listen.`,
		Example: `  ledgerline start --dir data
  ledgerline start --dir data --listen a:5433 --join a:5433,b:5433,c:5433 --certs /etc/ledgerline/certs`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.FoundUnasked = !slices.ContainsFunc([]string{"listen", "advertise", "join"}, command.Flags().Changed)
			switch logFormat {
			case "text":
				flags := log.Flags()
				slog.SetDefault(slog.New(clippingHandler{slog.Default().Handler()}))
				slog.SetLogLoggerLevel(logLevel)
				log.SetOutput(os.Stderr) // the default handler writes there, and SetDefault has redirected that
				log.SetFlags(flags)
				return runNode(command.Context(), config)
			case "json":
				slog.SetDefault(slog.New(clippingHandler{slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: logLevel})}))
				return logFailure(runNode(command.Context(), config))
			}
			return fmt.Errorf("--log-format must be text or json, not %q", logFormat)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Dir, "dir", "", "the node's data `directory`")
	flags.StringVar(&config.Listen, "listen", node.DefaultListen, "the `address` to listen on")
	flags.StringVar(&config.Advertise, "advertise", "", "the `address` at which other nodes reach this one (default: that of --listen)")
	flags.StringSliceVar(&config.Join, "join", nil, "the `addresses` of the cluster's founders, or of any of its nodes")
	flags.StringVar(&config.Zone, "zone", "", "the failure domain; a shard's replicas go to different ones")
	flags.IntVar(&config.Shards, "shards", 0, "the number of shards with which the cluster is founded (default 4 for each founder, and at least 8)")
	flags.StringSliceVar(&config.Etcd, "etcd", nil, "`endpoints` of your own etcd, in place of the embedded one")
	flags.StringVar(&config.Certs, "certs", "", "the `directory` of the node's certificates; with them it speaks only TLS, and clients must log in")
	flags.BoolVar(&config.Insecure, "insecure", false, "listen beyond loopback, although nothing is encrypted and no password is asked")
	flags.BoolVar(&config.TrustDisk, "trust-disk", false, "start this node's etcd member and replicas without waiting for silent peers, which are gone for good; what only they have is lost")
	addTuningFlags(flags, &config)
	flags.StringVar(&logFormat, "log-format", "text", "text or json; the log goes to standard error")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "the lowest `level` to log: debug, info, warn or error")
	_ = command.MarkFlagRequired("dir")
	return command
}

const workerName = "backfill-worker"

// workerCommand is the process that a node starts for the bulk work of its index builds.
func workerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    workerName + " LIMITS",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE:   func(_ *cobra.Command, args []string) error { return bulk.Main(args[0]) },
	}
}

// logFailure makes a node's last words a log record like the others.
func logFailure(err error) error {
	if err == nil {
		return nil
	}
	slog.Error("the node cannot go on", "error", err)
	return exitStatus(1)
}

// The parent-death signal that a supervisor sets belongs to the first thread, and exec keeps only
// the thread that calls it. So the main goroutine, which restarts the node, stays on that thread.
func init() { runtime.LockOSThread() }

// runNode runs a node, and gives it a new process when it needs one. The process
// ID stays, so whatever supervises the node need not know.
func runNode(ctx context.Context, config node.Config) error {
	syscall.Umask(0o077) // Pebble makes its files readable by all
	tuning.Apply(ctx, config.HeapLimit(), startAgain)
	if err := crash.RestartAfterEtcd(); err != nil {
		slog.Warn("a crash in the embedded etcd will end the node", "error", err)
	}
	config.WorkerCommand = []string{os.Args[0], workerName}
	config.Started = func() { tuning.Started(ctx, config.HeapLimit()) }
	err := node.Run(ctx, config)
	if !errors.Is(err, node.ErrRestart) || ctx.Err() != nil {
		return err
	}
	return errors.Join(err, startAgain())
}

// startAgain replaces this process, and returns only if it cannot.
func startAgain() error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(binary, os.Args, os.Environ())
}

// addTuningFlags adds the flags that dev passes on to its nodes.
func addTuningFlags(flags *pflag.FlagSet, config *node.Config) {
	flags.Var((*size)(&config.Memory), "memory", "how much memory a node may use, such as 512MB or 8GB (default a quarter of the machine's or the container's, from 512MB to 16GB)")
	config.MoveRate = node.DefaultMoveRate
	flags.Var((*limit)(&config.MoveRate), "move-rate", "how much a node sends and receives in a second to move replicas; 0 for no throttle at all")
	config.MaxShardBytes = node.DefaultMaxShardBytes
	flags.Var((*limit)(&config.MaxShardBytes), "max-shard-size", "the size beyond which a shard is split in two; 0 to split only on request, and not for load either")
	flags.Var(setting{&config.Settings, settings.LogMinDuration}, "log-min-duration-statement", "log each statement that takes at least so long, such as 200ms; -1 for none")
	flags.DurationVar(&config.DeadAfter, "dead-after", 0, "how long a node may be down before its replicas are rebuilt elsewhere (default 5m)")
	flags.DurationVar(&config.LeasePeriod, "lease", 0, "how long a schema lease lasts, fixed when the cluster is founded (default 10s)")
	flags.DurationVar(&config.Retention, "retention", 0, "how long old versions of rows stay readable in a new cluster; ledgerline.set_retention changes it (default 1m)")
}

// A setting is a flag that gives sessions their first value of a duration in SQL's settings.
type setting struct {
	values **settings.Values
	name   string
}

func (s setting) Type() string { return "duration" }

func (s setting) String() string {
	value, _ := cmp.Or(*s.values, settings.Defaults()).Get(s.name)
	return value
}

func (s setting) Set(text string) (err error) {
	*s.values, err = cmp.Or(*s.values, settings.Defaults()).With(s.name, text)
	return err
}

// A size is a flag's number of bytes. As in PostgreSQL, a MB is 2^20 of them.
type size int64

func (s *size) Type() string { return "size" }

func (s *size) String() string { return strconv.FormatInt(int64(*s), 10) }

func (s *size) Set(text string) error {
	text = strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(text), "b"), "i")
	if strings.TrimRight(text, "kmgt") != text {
		text += "i"
	}
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes == 0 || bytes > math.MaxInt64 {
		return errors.New("give a size such as 512MB or 8GB")
	}
	*s = size(bytes)
	return nil
}

// A limit is a size that may be 0, for none.
type limit size

func (l *limit) Type() string { return "size" }

func (l *limit) String() string { return strings.ReplaceAll(humanize.IBytes(uint64(*l)), " ", "") }

func (l *limit) Set(text string) error {
	if text == "0" || text == "0B" {
		*l = 0
		return nil
	}
	return (*size)(l).Set(text)
}

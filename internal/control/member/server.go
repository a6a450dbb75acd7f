package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/control/etcdclient"
)

const (
	// A dead leader is replaced after 10 to 20 ticks: within a second.
	tickMilliseconds = 50
	electionTicks    = 10
	// loneElectionTicks has a lone member elect itself without delay.
	loneElectionTicks = 2

	// The Raft log in memory and on disk is kept to a few thousand entries.
	snapshotEvery  = 2000
	entriesKept    = 500
	filesKept      = 2
	walSegmentSize = 4 << 20
	// historyKept is how far behind a watcher may fall before it must reread.
	historyKept = time.Minute

	// maxRequestBytes and maxTxnOps bound one change to the catalog.
	maxRequestBytes = 8 << 20
	maxTxnOps       = 4096

	// handoverTimeout bounds the wait for a successor. Raft itself gives up on
	// one after an election timeout.
	handoverTimeout = 2 * electionTicks * tickMilliseconds * time.Millisecond
)

func init() { wal.SegmentSizeBytes = walSegmentSize }

// A server is etcd without its listeners, which the node's port replaces.
type server struct {
	etcd  *etcdserver.EtcdServer
	peers http.Handler
	fatal fatalHook

	makingWay sync.Mutex // a second handover would abort the first
}

func name(index int) string { return fmt.Sprint("n", index+1) }

func newServer(cfg Config, founding bool) (*server, error) {
	s, started := &server{fatal: make(fatalHook, 1)}, make(chan error, 1)
	go func() {
		var err error
		if s.etcd, err = etcdserver.NewServer(serverConfig(cfg, founding, newLogger(s.fatal))); err == nil {
			s.etcd.Start()
			s.peers = etcdhttp.NewPeerHandler(s.etcd.Logger(), s.etcd)
		}
		started <- err
	}()
	select {
	case err := <-started:
		return s, err
	case err := <-s.fatal:
		return nil, err
	}
}

func serverConfig(cfg Config, founding bool, logger *zap.Logger) config.ServerConfig {
	urls := types.URLsMap{}
	for i, address := range cfg.Members {
		urls[name(i)] = types.URLs{url.URL{Scheme: "http", Host: address}}
	}
	ticks := electionTicks
	if len(cfg.Members) == 1 {
		ticks = loneElectionTicks
	}
	return config.ServerConfig{
		Name:               name(cfg.Self),
		DataDir:            cfg.Dir,
		PeerURLs:           urls[name(cfg.Self)],
		ClientURLs:         urls[name(cfg.Self)],
		InitialPeerURLsMap: urls,
		NewCluster:         founding,
		// The cluster's ID comes from this, so no two foundings share one.
		InitialClusterToken: rand.Text(),

		TickMs:                     tickMilliseconds,
		ElectionTicks:              ticks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,

		SnapshotCount:           snapshotEvery,
		SnapshotCatchUpEntries:  entriesKept,
		MaxSnapFiles:            filesKept,
		MaxWALFiles:             filesKept,
		AutoCompactionMode:      "periodic",
		AutoCompactionRetention: historyKept,
		MaxRequestBytes:         maxRequestBytes,
		MaxTxnOps:               maxTxnOps,

		// The rest are etcd's own defaults, which only its launcher applies.
		BackendFreelistType:         bolt.FreelistMapType,
		MaxConcurrentStreams:        math.MaxUint32,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		DowngradeCheckTime:          5 * time.Second,
		AuthToken:                   "simple",
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(name(cfg.Self), logger),
		Logger:                      logger,
	}
}

// newLogger passes on only what etcd says before it stops the process. It
// calls every dead peer an error, many times a second.
func newLogger(fatal fatalHook) *zap.Logger {
	cfg := zap.NewProductionConfig()
	cfg.Level = zap.NewAtomicLevelAt(zapcore.DPanicLevel)
	cfg.Encoding = "console"
	cfg.DisableStacktrace = true
	return zap.Must(cfg.Build(zap.WithFatalHook(fatal), zap.WithPanicHook(fatal)))
}

// ErrFailed reports that etcd met an error that it cannot go on from, such as a
// full disk. Only a new process can start it again.
var ErrFailed = errors.New("the embedded etcd has failed")

// A fatalHook keeps etcd from ending the process. It delivers the error
// instead, and stops the goroutine that met it.
type fatalHook chan error

func (h fatalHook) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	h <- fmt.Errorf("%w: %s", ErrFailed, entry.Message)
	select {}
}

// serve answers clients until ctx ends or etcd stops.
func (s *server) serve(ctx context.Context, l net.Listener) error {
	clients := v3rpc.Server(s.etcd, nil, nil, grpc.WaitForHandlers(true),
		grpc.StaticStreamWindowSize(etcdclient.WindowBytes), grpc.StaticConnWindowSize(etcdclient.WindowBytes))
	go clients.Serve(l)
	select {
	case err := <-s.fatal:
		return err
	case <-s.etcd.StoppingNotify():
		return ErrFailed
	case <-ctx.Done():
	}
	defer s.etcd.HardStop()
	defer clients.Stop()
	handedOver := make(chan error, 1)
	go func() { handedOver <- s.etcd.TryTransferLeadershipOnShutdown() }()
	select {
	case <-handedOver:
	case <-time.After(handoverTimeout):
	}
	return nil
}

func (s *server) isLeader() bool { return s.etcd.Leader() == s.etcd.MemberID() }

// showLeadership keeps a gauge current until etcd stops.
func (s *server) showLeadership(leading prometheus.Gauge) {
	defer leading.Set(0)
	for {
		changed := s.etcd.LeaderChangedNotify()
		if s.isLeader() {
			leading.Set(1)
		} else {
			leading.Set(0)
		}
		select {
		case <-changed:
		case <-time.After(time.Second): // etcd does not tell of a leader that has no successor
		case <-s.etcd.StoppingNotify():
			return
		}
	}
}

// readLog returns the cluster that a directory's log is of, and where it ends.
func readLog(dir string) (cluster uint64, last position, err error) {
	walDir := (&config.ServerConfig{DataDir: dir}).WALDir()
	if !wal.Exist(walDir) {
		return 0, position{}, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil || len(snapshots) == 0 {
		return 0, position{}, errors.Join(errors.New("no snapshot record to start from"), err)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), walDir, snapshot)
	if err != nil {
		return 0, position{}, err
	}
	defer log.Close()
	encoded, _, entries, err := log.ReadAll()
	var metadata pb.Metadata
	if err := errors.Join(err, proto.Unmarshal(encoded, &metadata)); err != nil {
		return 0, position{}, err
	}
	last = position{snapshot.GetTerm(), snapshot.GetIndex()}
	if n := len(entries); n > 0 {
		last = position{entries[n-1].GetTerm(), entries[n-1].GetIndex()}
	}
	return metadata.GetClusterID(), last, nil
}

package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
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
	// lonePoll is how often a lone member that has just started tries to elect itself.
	lonePoll = 5 * time.Millisecond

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

	caughtUp  atomic.Bool
	makingWay sync.Mutex // a second handover would abort the first
}

func newServer(cfg Config, r roster, founding bool) (*server, error) {
	s, started := &server{fatal: make(fatalHook, 1)}, make(chan error, 1)
	go func() {
		var err error
		if s.etcd, err = etcdserver.NewServer(serverConfig(cfg, r, founding, newLogger(s.fatal))); err == nil {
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

func serverConfig(cfg Config, r roster, founding bool, logger *zap.Logger) config.ServerConfig {
	urls := types.URLsMap{}
	for _, seat := range r.Seats {
		urls[seat.Address] = types.URLs{urlOf(seat.Address)}
	}
	return config.ServerConfig{
		Name:               cfg.Address,
		DataDir:            cfg.Dir,
		PeerURLs:           urls[cfg.Address],
		ClientURLs:         urls[cfg.Address],
		InitialPeerURLsMap: urls,
		NewCluster:         founding,
		MaxLearners:        1,
		// The cluster's ID comes from this, so no two foundings share one.
		InitialClusterToken: rand.Text(),

		TickMs:                     tickMilliseconds,
		ElectionTicks:              electionTicks,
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
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(cfg.Address, logger),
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

// errDismissed reports that etcd has stopped itself, as it does when it learns that
// it has been removed.
var errDismissed = errors.New("this member has been removed")

// A fatalHook keeps etcd from ending the process. It delivers the error
// instead, and stops the goroutine that met it.
type fatalHook chan error

func (h fatalHook) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	h <- fmt.Errorf("%w: %s", ErrFailed, entry.Message)
	select {}
}

// serve answers clients until ctx ends or etcd stops.
func (s *server) serve(ctx context.Context, l net.Listener) error {
	clients := v3rpc.Server(s.etcd, nil, etcdclient.EndWithLeader(s.etcd.LeaderChangedNotify), grpc.WaitForHandlers(true),
		grpc.StaticStreamWindowSize(etcdclient.WindowBytes), grpc.StaticConnWindowSize(etcdclient.WindowBytes))
	defer l.Close() // etcd may have stopped already
	// A read of a closed database panics. etcd waits for what is attached to it before
	// it closes its own, also when it stops by itself.
	s.etcd.GoAttach(func() {
		go clients.Serve(l)
		<-s.etcd.StoppingNotify()
		clients.Stop()
	})
	select {
	case err := <-s.fatal:
		return err
	case <-s.etcd.StopNotify():
		return errDismissed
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

// awaitCatchUp sets caughtUp once the member has applied all that the leader had
// committed. etcd's own signal comes 6 s late if its first proposal is lost.
func (s *server) awaitCatchUp() {
	for !s.caughtUp.Load() && !s.isStopping() {
		ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
		if _, err := s.etcd.MemberList(ctx, &pb.MemberListRequest{Linearizable: true}); err == nil {
			s.caughtUp.Store(true)
		} else {
			sleep(ctx, tickMilliseconds*time.Millisecond)
		}
		cancel()
	}
}

func (s *server) isStopping() bool {
	select {
	case <-s.etcd.StoppingNotify():
		return true
	default:
		return false
	}
}

// electItself spares a lone member the wait for an election timeout. That cannot
// simply be short, since the member may come to have peers.
func (s *server) electItself() {
	self := new(uint64(s.etcd.MemberID()))
	for range handoverTimeout / lonePoll {
		if s.etcd.Leader() != 0 || len(s.etcd.Cluster().Members()) > 1 ||
			s.etcd.Process(context.Background(), &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: self, To: self}) != nil {
			return
		}
		time.Sleep(lonePoll)
	}
}

// showRoles keeps the gauges current until etcd stops.
func (s *server) showRoles() {
	show := func(role string, held bool) {
		if gauge := Roles.WithLabelValues(role); held {
			gauge.Set(1)
		} else {
			gauge.Set(0)
		}
	}
	defer show("etcd-leader", false)
	defer show("etcd-voter", false)
	for {
		changed := s.etcd.LeaderChangedNotify()
		own := s.etcd.Cluster().Member(s.etcd.MemberID())
		show("etcd-leader", s.isLeader())
		show("etcd-voter", own != nil && !own.IsLearner)
		select {
		case <-changed:
		case <-time.After(time.Second): // etcd does not tell of a leader that has no successor
		case <-s.etcd.StoppingNotify():
			return
		}
	}
}

// readLog gives a state the cluster and the seat that a directory's log is of, and
// where it ends.
func readLog(dir string, state *status) error {
	walDir := (&config.ServerConfig{DataDir: dir}).WALDir()
	if !wal.Exist(walDir) {
		return nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil || len(snapshots) == 0 {
		return errors.Join(errors.New("no snapshot record to start from"), err)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), walDir, snapshot)
	if err != nil {
		return err
	}
	defer log.Close()
	encoded, _, entries, err := log.ReadAll()
	var metadata pb.Metadata
	if err := errors.Join(err, proto.Unmarshal(encoded, &metadata)); err != nil {
		return err
	}
	state.Cluster, state.ID, state.Log = metadata.GetClusterID(), metadata.GetNodeID(), position{snapshot.GetTerm(), snapshot.GetIndex()}
	if n := len(entries); n > 0 {
		state.Log = position{entries[n-1].GetTerm(), entries[n-1].GetIndex()}
	}
	return nil
}

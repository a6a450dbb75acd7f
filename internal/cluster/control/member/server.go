package member

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/certs"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/net/dial"
	"ledgerline/internal/storage/disk"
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
	// historyKept is how far behind a watcher may fall before it must reread,
	// unless the history grows large sooner (space.go).
	historyKept = time.Minute

	// commitInterval is how often applied entries are written to the database file.
	commitInterval = 100 * time.Millisecond

	// requestHeaderBytes is ample for what etcd adds to a client's request.
	requestHeaderBytes = 32 << 10

	// transferTimeout bounds the wait for a successor. Raft itself gives up on
	// one after an election timeout.
	transferTimeout = 2 * electionTicks * tickMilliseconds * time.Millisecond
)

func init() { wal.SegmentSizeBytes = walSegmentSize }

// A server is etcd without its listeners, which the node's port replaces.
type server struct {
	etcd  *etcdserver.EtcdServer
	peers http.Handler
	fatal fatalHook
	dial  dial.Func

	membership membership // the newest that was known when it started

	// These are for clean_stop.go.
	witnesses []memberInfo // of its last stop, if it has started on their word
	proofs    sync.Map     // another member's ID, in decimal, to the stopProof that it has left here

	// newcomer says that it started as a learner, or on a disk that does not show it as a voter.
	newcomer bool
	// addedBy, for a new learner, is an index at or after the entry that added it.
	addedBy uint64

	checkpoints  checkpoints
	compactAfter atomic.Pointer[time.Time] // nil unless compactions are paused: see serveDigest

	caughtUp     atomic.Bool
	isolated     atomic.Bool              // it has restarted, and has yet to begin a new term: see min_log.go
	minLog       atomic.Pointer[position] // nil once it has caught up: see min_log.go
	transferring sync.Mutex               // a second transfer would abort the first
}

func newServer(cfg Config, r membership, founding bool) (*server, error) {
	s, started := &server{fatal: make(fatalHook, 1), dial: cfg.Dial}, make(chan error, 1)
	start := func() (err error) {
		defer reportFailedCall(&err)
		if s.etcd, err = etcdserver.NewServer(serverConfig(cfg, r, founding, newLogger(s.fatal))); err == nil {
			timeOutStreams(s.etcd)
			s.etcd.Start()
			s.etcd.GoAttach(func() { s.guard(s.commitBatches) })
			s.peers = etcdhttp.NewPeerHandler(s.etcd.Logger(), s.etcd)
		}
		return err
	}
	go func() { started <- start() }()
	select {
	case err := <-started:
		return s, err
	case err := <-s.fatal:
		return nil, err
	}
}

func serverConfig(cfg Config, r membership, founding bool, logger *zap.Logger) config.ServerConfig {
	urls := types.URLsMap{}
	for _, member := range r.Members {
		urls[member.Address] = types.URLs{cfg.urlOf(member.Address)}
	}
	var peerTLS transport.TLSInfo
	if cfg.Certs != "" {
		peerTLS = transport.TLSInfo{
			CertFile: cfg.Certs.Node().Cert, KeyFile: cfg.Certs.Node().Key, TrustedCAFile: cfg.Certs.CA().Cert,
			AllowedCNs: []string{certs.NodeName}, MinVersion: tls.VersionTLS13,
		}
	}
	return config.ServerConfig{
		PeerTLSInfo:        peerTLS,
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
		MaxWALFiles:             0, // the log is cut at a checkpoint, and not by etcd
		AutoCompactionMode:      "periodic",
		AutoCompactionRetention: historyKept,
		MaxRequestBytes:         etcdclient.MaxRequestBytes + requestHeaderBytes,
		MaxTxnOps:               etcdclient.MaxTxnOps,
		QuotaBackendBytes:       -1,             // see space.go
		BackendBatchInterval:    24 * time.Hour, // see commitBatches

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
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"})
	ourLog := slog.NewLogLogger(slog.Default().Handler(), slog.LevelError).Writer()
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(ourLog), zapcore.DPanicLevel), zap.WithFatalHook(fatal), zap.WithPanicHook(fatal))
}

// ErrFailed reports that etcd met an error that it cannot go on from, such as a
// full disk. Only a new process can start it again.
var ErrFailed = errors.New("the embedded etcd has failed")

// errRemoved reports that etcd has stopped itself, as it does when it learns that
// it has been removed.
var errRemoved = errors.New("this member has been removed")

// A fatalHook keeps etcd from ending the process. It delivers the error
// instead, and stops the goroutine that met it.
type fatalHook chan error

func (h fatalHook) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	h.report(entry.Message)
	select {}
}

// report delivers an error, unless an earlier one is waiting.
func (h fatalHook) report(message string) {
	select {
	case h <- fmt.Errorf("%w: %s", ErrFailed, message):
	default:
	}
}

// guard runs work that reads the database file. bbolt panics at a bad page, and etcd recovers from that only
// while it applies entries. guard fails the member in the same way, and its next start replaces the file.
func (s *server) guard(work func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("the embedded etcd has panicked", "panic", cause, "stack", string(debug.Stack()))
			s.fatal.report(fmt.Sprint(cause))
		}
	}()
	work()
}

// guardCalls is guard for clients' calls.
func (s *server) guardCalls(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (reply any, err error) {
	if _, isStatus := request.(*pb.StatusRequest); isStatus && !s.etcd.IsMemberExist(s.etcd.MemberID()) {
		return nil, rpctypes.ErrGRPCNoLeader // etcd would panic
	}
	err = rpctypes.ErrGRPCStopped
	s.guard(func() { reply, err = serve(ctx, request) })
	return reply, err
}

// commitBatches takes the place of etcd's own periodic commits, which cannot be guarded. It returns when
// etcd stops.
func (s *server) commitBatches() {
	var committed uint64
	for {
		select {
		case <-s.etcd.StoppingNotify():
			return
		case <-time.After(commitInterval):
		}
		if applied := s.etcd.AppliedIndex(); applied != committed {
			committed = applied
			s.etcd.KV().Commit() // which waits while a snapshot replaces the database
		}
	}
}

// serve answers clients until ctx ends or etcd stops.
func (s *server) serve(ctx context.Context, l net.Listener) error {
	clients := v3rpc.Server(s.etcd, nil, etcdclient.CancelOnLeaderChange(s.etcd.LeaderChangedNotify), grpc.WaitForHandlers(true),
		grpc.ChainUnaryInterceptor(s.guardCalls), grpc.StaticStreamWindowSize(etcdclient.WindowBytes), grpc.StaticConnWindowSize(etcdclient.WindowBytes))
	defer l.Close() // etcd may have stopped already
	// A read of a closed database panics. etcd waits for what is attached to it before
	// it closes its own, also when it stops by itself.
	s.etcd.GoAttach(func() {
		go clients.Serve(l)
		managing, stop := context.WithCancel(context.Background())
		var manager sync.WaitGroup
		manager.Go(func() { s.guard(func() { s.manageSpace(managing) }) })
		manager.Go(func() { s.guard(func() { s.takeCheckpoints(managing) }) })
		defer manager.Wait()
		defer stop()
		<-s.etcd.StoppingNotify()
		clients.Stop()
	})
	select {
	case err := <-s.fatal:
		return err
	case <-s.etcd.StopNotify():
		return errRemoved
	case <-ctx.Done():
	}
	defer s.etcd.HardStop()
	defer clients.Stop()
	transferred := make(chan error, 1)
	go func() { transferred <- s.etcd.TryTransferLeadershipOnShutdown() }()
	select {
	case <-transferred:
	case <-time.After(transferTimeout):
	}
	return nil
}

func (s *server) isLeader() bool { return s.etcd.Leader() == s.etcd.MemberID() }

// awaitCatchUp clears the minimum log position and sets caughtUp once the member has applied all that
// the leader had committed. etcd's own signal comes 6 s late if its first proposal is lost.
func (s *server) awaitCatchUp() {
	for !s.caughtUp.Load() && !s.isStopping() {
		ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
		if _, err := s.etcd.MemberList(ctx, &pb.MemberListRequest{Linearizable: true}); err == nil {
			s.minLog.Store(nil)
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

// mayCutLog reports whether etcd may discard entries that it has yet to report to Raft as applied, while it
// replays those after one index and up to another. Every entriesPerCut entries it discards all but the last
// entriesKept, and always the first.
func mayCutLog(applied, last uint64) bool {
	const entriesPerCut = 100 // etcd's own constant
	return last > applied+entriesKept || applied == 0 && last >= entriesPerCut
}

// electItself spares a lone member the wait for an election timeout. That cannot
// simply be short, since the member may come to have peers.
func (s *server) electItself() {
	self := new(uint64(s.etcd.MemberID()))
	for range transferTimeout / lonePoll {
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

// reportFailedCall is deferred, and turns a panic for a failed system call into an error. etcd's reader of
// the log panics if it cannot stat a file.
func reportFailedCall(err *error) {
	cause := recover()
	if failure, _ := cause.(error); disk.MayPass(failure) {
		*err = failure
	} else if cause != nil {
		panic(cause)
	}
}

// lastSnapshot returns the snapshot record from which a log is read.
func lastSnapshot(walDir string) (_ *walpb.Snapshot, err error) {
	defer reportFailedCall(&err)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil || len(snapshots) == 0 {
		return nil, errors.Join(errors.New("no snapshot record to start from"), err)
	}
	return snapshots[len(snapshots)-1], nil
}

// appendToLog changes the term, vote or commit index in a stopped member's log. It also appends a
// snapshot record, unless that is nil.
func appendToLog(dir string, record *walpb.Snapshot, update func(*raftpb.HardState)) (err error) {
	defer reportFailedCall(&err)
	if err := SecureLog(dir); err != nil { // an earlier call may have failed in its sync
		return err
	}
	walDir := datadir.ToWALDir(dir)
	if !wal.Repair(zap.NewNop(), walDir) { // as etcd would, it cuts off a torn write
		return errors.New("the log cannot be opened for writing")
	}
	snapshot, err := lastSnapshot(walDir)
	if err != nil {
		return err
	}
	log, err := wal.Open(zap.NewNop(), walDir, snapshot)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }() // Close syncs
	_, stored, _, err := log.ReadAll()
	if err != nil {
		return err
	}
	hardState := &raftpb.HardState{Term: new(stored.GetTerm()), Vote: new(stored.GetVote()), Commit: new(stored.GetCommit())}
	update(hardState)
	if hardState.GetTerm() < stored.GetTerm() || hardState.GetCommit() < stored.GetCommit() {
		invariant.Violated("etcd's hard state would go back from %v to %v", stored, hardState)
	}
	if err := log.Save(hardState, nil); err != nil || record == nil {
		return err
	}
	return log.SaveSnapshot(record)
}

// readLog fills in a status's cluster ID, member ID, term and log position from the log in a
// directory. The tail that it returns is for applyLog.
func readLog(dir string, state *status) (tail logTail, err error) {
	if files, err := logFiles(dir); len(files) == 0 {
		return tail, err
	}
	snapshot, err := lastSnapshot(datadir.ToWALDir(dir))
	if err != nil {
		return tail, err
	}
	return readLogFrom(dir, snapshot, state)
}

// readLogFrom is readLog from a given snapshot on. The log need not have a record of that snapshot.
func readLogFrom(dir string, snapshot *walpb.Snapshot, state *status) (tail logTail, err error) {
	defer reportFailedCall(&err)
	log, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), snapshot)
	if err != nil {
		return tail, err
	}
	defer log.Close()
	encoded, hardState, entries, err := log.ReadAll()
	if errors.Is(err, wal.ErrSnapshotNotFound) {
		err = nil
	}
	var metadata pb.Metadata
	if err := errors.Join(err, proto.Unmarshal(encoded, &metadata)); err != nil {
		return tail, err
	}
	state.Cluster, state.ID, state.Log = metadata.GetClusterID(), metadata.GetNodeID(), position{snapshot.GetTerm(), snapshot.GetIndex()}
	state.Term = hardState.GetTerm()
	for _, entry := range entries {
		if err := checkEntry(entry, state.Log); err != nil {
			return tail, err
		}
		state.Log = position{entry.GetTerm(), entry.GetIndex()}
	}
	tail = logTail{snapshot: snapshot.GetIndex(), commit: min(hardState.GetCommit(), state.Log.Index), storedCommit: hardState.GetCommit()}
	tail.voterIDs, tail.learnerIDs = snapshot.GetConfState().GetVoters(), snapshot.GetConfState().GetLearners()
	tail.learner = slices.Contains(snapshot.GetConfState().GetLearners(), state.ID)
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			c, err := decodeChange(entry)
			if err != nil {
				return tail, err
			}
			tail.changes = append(tail.changes, c)
		}
	}
	return tail, nil
}

// checkEntry rejects two kinds of entry that etcd's reader returns although they are not in the log.
// One is a hard state whose record has a damaged type, which no checksum covers. Its term then reads as
// the entry's type. The other was overwritten by a later leader, from an index at or before the snapshot.
func checkEntry(entry *raftpb.Entry, previous position) error {
	if entry.GetType() > raftpb.EntryConfChange || entry.GetTerm() < max(previous.Term, 1) {
		return fmt.Errorf("entry %d, of type %d and term %d, cannot follow one of term %d", entry.GetIndex(), entry.GetType(), entry.GetTerm(), previous.Term)
	}
	return nil
}

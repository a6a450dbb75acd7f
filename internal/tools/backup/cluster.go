package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/nodehttp"
	"ledgerline/internal/tools/progress"
)

const (
	// DefaultRetryTimeout is how long one step is tried again before the whole gives up. It can then be resumed.
	DefaultRetryTimeout = 5 * time.Minute

	retryPause = 250 * time.Millisecond
	// A node that has not answered /status for silenceTimeout is paused or cut off. Its connections
	// would wait for ever, so they are given up, and it is avoided until it answers again.
	silenceTimeout = 5 * time.Second
	probeInterval  = time.Second

	// The default number of connections grows with the cluster, up to what one client can keep busy.
	maxDefaultStreams = 64
)

// Options are those of a backup and of a restore.
type Options struct {
	DSNs         []string
	Dir          string
	Streams      int // how many connections copy at once; 0 for a few for each node
	RetryTimeout time.Duration
	Progress     io.Writer

	// For a backup only:
	Incremental bool          // add to the backup that is there
	FullEvery   time.Duration // how old the last full backup may be before another follows the increment; 0 for any age
	FullPace    bool          // do not yield to the traffic
	ResumeFor   time.Duration // how long the snapshot is retained after an interruption

	// At is the moment to restore, as the user has typed it. Without one it is the latest.
	At string
	// Table is the only one to restore, and As its new name. They too are as typed, and may be empty.
	Table, As string

	impliesExtensions bool // see extensions.go
}

// A cluster runs steps on whichever of a cluster's nodes will do them.
type cluster struct {
	Options
	id      string
	leaders []admin.Shard
	nodes   []*node // the operator's DSNs, and then every node at its advertised address
	board   *progress.Board
	fence   *fence // of a restore that has begun
	stop    func()
}

type node struct {
	nodehttp.Node
	id int64 // 0 for one of the operator's DSNs

	mu     sync.Mutex
	idle   []*session
	alive  context.Context // ends when the node falls silent
	silent context.CancelCauseFunc
}

var errSilent = errors.New("the node does not answer")

// A permanent error is one that trying again would not cure.
type permanent struct{ error }

func (p permanent) Unwrap() error { return p.error }

func isTransient(err error) bool {
	_, final := errors.AsType[permanent](err)
	_, local := errors.AsType[*fs.PathError](err)
	return !final && !local && admin.Transient(err)
}

func hasCode(err error, code pgerr.Code) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && pgerr.Code(refusal.Code) == code
}

// open learns a cluster's nodes. It fails at once if none of the given ones serves.
func open(ctx context.Context, options Options) (*cluster, error) {
	status, err := admin.ReadStatus(ctx, options.DSNs)
	if err != nil {
		return nil, err
	}
	c := &cluster{Options: options, leaders: status.Shards}
	for _, dsn := range options.DSNs {
		c.nodes = append(c.nodes, &node{Node: nodehttp.Node{DSN: dsn}})
	}
	for _, n := range status.Nodes {
		if n.State != "removed" {
			c.nodes = append(c.nodes, &node{Node: nodehttp.Node{DSN: options.DSNs[0], Address: n.Address}, id: n.ID})
		}
	}
	c.board = progress.NewBoard(options.Progress)
	probing, stopProbing := context.WithCancel(context.Background())
	c.stop = stopProbing
	for _, n := range c.nodes {
		n.alive, n.silent = context.WithCancelCause(context.Background())
		go n.watch(probing)
	}
	var id string
	if err := c.scan(ctx, "SELECT ledgerline.cluster_id()", &id); err != nil {
		c.close()
		return nil, err
	}
	c.id = id
	return c, nil
}

func (c *cluster) close() {
	c.stop()
	c.board.Close()
	for _, n := range c.nodes {
		for _, conn := range n.idle {
			conn.PgConn().Conn().Close()
		}
	}
}

// streams returns how many connections should copy at once.
func (c *cluster) streams(perNode int) int {
	if c.Streams > 0 {
		return c.Streams
	}
	return min(perNode*(len(c.nodes)-len(c.DSNs)), maxDefaultStreams)
}

// watch ends the node's context when it falls silent, and gives it a new one when it is back.
func (n *node) watch(ctx context.Context) {
	for async.Sleep(ctx, probeInterval/2+rand.N(probeInterval)) {
		limited, cancel := context.WithTimeout(ctx, silenceTimeout)
		_, _ = n.Get(limited, "/status") // any answer will do, and a dead node's connections fail by themselves
		silent := limited.Err() != nil
		cancel()
		n.mu.Lock()
		if silent {
			n.silent(errSilent)
		} else if n.alive.Err() != nil {
			n.alive, n.silent = context.WithCancelCause(context.Background())
		}
		n.mu.Unlock()
	}
}

// A step does something on a connection. It may be run again after any failure.
type step func(context.Context, *pgx.Conn) error

// do runs a step until it succeeds, fails permanently, or has failed for too long. It tries the
// preferred node first, if that is not 0.
func (c *cluster) do(ctx context.Context, preferred int64, s step) error {
	n := c.nodes[rand.N(len(c.nodes))]
	if i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.id == preferred }); preferred != 0 {
		n = c.nodes[max(i, 0)]
	}
	var failingSince time.Time
	for tries := 1; ; tries++ {
		err := c.try(ctx, n, s)
		if tries == 1 {
			failingSince = time.Now()
		}
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err == nil || !isTransient(err):
			return err
		case time.Since(failingSince) > c.RetryTimeout:
			return fmt.Errorf("giving up after %v; run the same command again to resume: %w", c.RetryTimeout, err)
		case tries > 1:
			async.Sleep(ctx, retryPause)
		}
		// Every other try goes to one of the operator's DSNs, as the advertised addresses may be out of reach.
		among := len(c.nodes)
		if tries%2 == 0 {
			among = len(c.DSNs)
		}
		n = c.nodes[rand.N(among)]
	}
}

func (c *cluster) try(ctx context.Context, n *node, s step) error {
	var conn *session
	n.mu.Lock()
	alive := n.alive
	if last := len(n.idle) - 1; last >= 0 {
		conn, n.idle = n.idle[last], n.idle[:last]
	}
	n.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(alive, cancel)()
	if conn == nil {
		fresh, err := c.connect(ctx, n)
		if err != nil {
			return errors.Join(context.Cause(alive), err)
		}
		conn = &session{Conn: fresh}
	}
	if err := c.fence.admit(ctx, conn); err != nil {
		conn.PgConn().Conn().Close()
		return errors.Join(context.Cause(alive), err)
	}
	if err := s(ctx, conn.Conn); err != nil {
		conn.PgConn().Conn().Close() // it may be in any state
		c.fence.noteFailure(conn, err)
		return errors.Join(context.Cause(alive), err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.idle = append(n.idle, conn)
	return nil
}

// sessionSettings undo what a connection string may have set, and would change or stop a COPY.
const sessionSettings = `SET TimeZone = 'UTC'; SET statement_timeout = 0; SET search_path = public; SET ledgerline.copy_batch_rows = 0;
	SET ledgerline.detach = off; SET enable_seqscan = on; SET enable_indexscan = off; SET enable_indexonlyscan = off;
	SET default_transaction_read_only = off; SET idle_in_transaction_session_timeout = 0; SET IntervalStyle = postgres; SET bytea_output = hex;
	SET client_encoding = 'UTF8'; SET DateStyle = 'ISO, MDY'`

// turnOn turns on a setting that is for restores. An earlier release lacks the setting, and a user without
// the right gets a plainer error from the next step.
func turnOn(ctx context.Context, conn *pgx.Conn, setting string) error {
	_, err := conn.Exec(ctx, "SET "+setting+" = on")
	if hasCode(err, pgerr.UndefinedObject) || hasCode(err, pgerr.InsufficientPrivilege) {
		return nil
	}
	return err
}

// connect makes sure that the node belongs to the cluster. From here, another may answer at its address.
func (c *cluster) connect(ctx context.Context, n *node) (*pgx.Conn, error) {
	conn, err := n.Connect(ctx)
	var id string
	if err == nil {
		err = conn.QueryRow(ctx, "SELECT ledgerline.cluster_id()").Scan(&id)
		if err == nil && (c.id != id && c.id != "" || c.id == "" && n.id != 0) {
			err = permanent{errors.New("the connection strings are not all of one cluster")}
		}
		if err == nil {
			_, err = conn.Exec(ctx, sessionSettings)
		}
		if err == nil {
			err = turnOn(ctx, conn, "ledgerline.wide_rows") // for the rows that new columns have taken past the limit
		}
		if err == nil {
			err = turnOn(ctx, conn, "ledgerline.no_default_privileges") // which would open the restore's own tables too
		}
		if err == nil && c.impliesExtensions {
			err = turnOn(ctx, conn, "ledgerline.implied_extensions")
		}
		if err != nil {
			conn.PgConn().Conn().Close()
		}
	}
	if err != nil && n.id != 0 {
		return nil, fmt.Errorf("node %d: %v", n.id, err) // never permanent: the operator's DSNs may still do
	}
	return conn, err
}

func (c *cluster) exec(ctx context.Context, statement string) error {
	return c.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error { return conn.PgConn().Exec(ctx, statement).Close() })
}

// scan reads a query's only row.
func (c *cluster) scan(ctx context.Context, query string, into ...any) error {
	return c.do(ctx, 0, func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, query).Scan(into...) })
}

// collect parses and runs a query in one request. As a block's first, it then has its schema and its snapshot from one moment.
func collect[Row any](ctx context.Context, conn *pgx.Conn, query string) ([]Row, error) {
	rows, _ := conn.Query(ctx, query, pgx.QueryExecModeExec)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
}

// fullName matches how ledgerline.definitions lists a name that is not in the main database's public.
var fullName = regexp.MustCompile(`^("[^"]*")+\.("[^"]*")+\.("[^"]*")+$`)

func quoted(table string) string {
	if fullName.MatchString(table) {
		return table
	}
	return pgx.Identifier{"public", table}.Sanitize()
}

// report calls show a few times a second, until the function that it returns is called.
func report(show func()) (stop func()) {
	return async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, retryPause) {
			show()
		}
	})
}

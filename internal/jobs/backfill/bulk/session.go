// Package bulk does the work of a backfill that grows with the number of rows: it reads segments
// of an index, derives and shuffles entries, sorts them, writes them as SST files, copies those to
// other nodes and hashes them. It knows nothing of the cluster. Package backfill decides what is done where,
// and makes the connections.
//
// The work runs in a child process of the node, the worker process, which is confined to as many
// cores as the pace allows (package child). So the traffic has the other cores to itself, and the
// work's garbage and goroutines never meet those of the traffic. Where there can be no such process,
// or it gets no CPU, the same code runs on goroutines of the node (workers.go).
//
// The two sides share nothing but files and connections. One connection is one Session: the node
// sends a command, and the server (server.go) answers with any number of progress reports and then
// a result. After each report the server waits until the node tells it to go on. That is how the
// node paces, pauses and cancels the work.
//
// Invariants:
//
//   - The server holds nothing but the state of open sessions. If it dies, they fail with ErrLost,
//     and can be begun again.
//   - The server of a session works only while the node waits for its answer. So it creates no file
//     after a call has returned.
//   - Both sides are the same binary, so their messages need no version guards.
package bulk

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/storage/store"
)

// ErrLost reports that the worker process has ended during a session.
var ErrLost = errors.New("the worker process has ended")

// A Supervisor is called with each progress report, which is valid during the call. It may block.
// Its error ends the session. Otherwise it says whether the work may go at full pace.
type Supervisor func(*Progress) (fullPace bool, err error)

// A Session is a series of commands about one shard. It serves one goroutine at a time, and after
// an error other than a store.MissingFileError it can only Answer, or be closed.
type Session struct {
	// Result holds the totals of all the session's commands so far.
	Result Result

	dial      dialer
	conn      *conn
	setup     Setup
	supervise Supervisor
	fullPace  bool
}

func openSession(dial dialer, peer Peer, setup Setup, supervise Supervisor) (*Session, error) {
	setup.Secret = peer.Secret
	socket, err := dial(peer)
	if err == errPeerStays {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrLost, err)
	}
	s := &Session{dial: dial, conn: &conn{socket: socket}, setup: setup, supervise: supervise}
	if err := s.run(&command{Op: begin, Setup: &setup}); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close ends the session, and frees what it holds.
func (s *Session) Close() { _ = s.conn.socket.Close() }

func (s *Session) run(c *command) error {
	for ; ; c = (&command{Op: proceed}) {
		c.FullPace, c.Faults = s.fullPace, fault.Switches()
		var r reply
		if err := s.conn.exchange(c, &r); err != nil {
			return fmt.Errorf("%w: %w", ErrLost, err)
		}
		for range r.Progress.ExprYields {
			fault.Reach("expr.yield")
		}
		if r.Failure != nil {
			return r.Failure.err()
		}
		var err error
		if s.fullPace, err = s.supervise(&r.Progress); err != nil {
			return err
		}
		if r.Result != nil {
			s.Result = *r.Result
			return nil
		}
	}
}

// Derive derives each target's entries from a segment of the table, and reports them as Blocks.
// It fails if the first target does. Another target that fails is only marked in the Result.
func (s *Session) Derive(table *store.Segment) error {
	return s.run(&command{Op: derive, Segment: table})
}

// FinishBlocks reports the entries that Derive has not reported yet.
func (s *Session) FinishBlocks() error { return s.run(&command{Op: finishBlocks}) }

// Digest adds a segment of the first target's index to that target's digest.
func (s *Session) Digest(index *store.Segment) error {
	return s.run(&command{Op: digest, Segment: index})
}

// FindDuplicates compares each entry of a segment with the one before it, until it has found
// MaxDuplicatePairs. The segments must come in order.
func (s *Session) FindDuplicates(index *store.Segment) error {
	return s.run(&command{Op: findDuplicates, Segment: index})
}

// BeginSort gives the session a sort, which lasts as long as the session.
func (s *Session) BeginSort() error {
	s.setup.Sort = rand.Uint64() | 1
	return s.run(&command{Op: beginSort, Sort: s.setup.Sort})
}

// Fork returns a session that shares the sort of s, for another goroutine. It can add entries, and
// must then call Flush before s ends the input. Or it can write ranges.
func (s *Session) Fork(supervise Supervisor) (*Session, error) {
	return openSession(s.dial, Peer{}, s.setup, supervise)
}

// Add adds the entries of some Blocks to the sort. An entry that is added twice comes out once.
func (s *Session) Add(blocks [][]byte, extents []Extent) error {
	return s.run(&command{Op: add, Blocks: blocks, Extents: extents})
}

// SendBlocks sends some Blocks to the session's Peer, which is a Feed there. A call with none ends the series.
func (s *Session) SendBlocks(blocks [][]byte, extents []Extent) error {
	return s.run(&command{Op: sendBlocks, Blocks: blocks, Extents: extents})
}

// A Feed is a Peer that sends blocks to a sort.
type Feed struct {
	*Session
	loan uint64
}

// OpenFeed returns a Feed for the sort of s, which the caller must close. Any goroutine may call it.
func (s *Session) OpenFeed(peer Peer) (*Feed, error) {
	lender, err := openSession(s.dial, peer, Setup{Layout: s.setup.Layout}, func(*Progress) (bool, error) { return false, nil })
	if err != nil {
		return nil, err
	}
	f := &Feed{lender, rand.Uint64() | 1}
	if err := f.run(&command{Op: lendPeer, Loan: f.loan}); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// A Receipt says what AddFrom has read.
type Receipt struct {
	Bytes   int64
	Ended   bool   // the series is complete
	Problem string // why the Feed has failed, which does the sort no harm
}

// AddFrom is Add for the next few megabytes of a Feed. Each call may be made on another fork.
func (s *Session) AddFrom(f *Feed) (Receipt, error) {
	err := s.run(&command{Op: addFromPeer, Loan: f.loan})
	return s.Result.Receipt, err
}

// WriteBack has the kernel write a part of a block file to disk, in small steps.
func (s *Session) WriteBack(part Extent) error {
	return s.run(&command{Op: writeBack, Extents: []Extent{part}})
}

// Flush writes out the session's sort buffer, and frees it.
func (s *Session) Flush() error { return s.run(&command{Op: flush}) }

// Split ends the sort's input, and cuts the entries into Result.Ranges ranges, at most n.
func (s *Session) Split(n int) error { return s.run(&command{Op: split, Number: n}) }

// WriteRange writes one of those ranges into new SST files in dir, as versions of the first
// target's index and snapshot. It returns the files in key order.
func (s *Session) WriteRange(number int, dir string) ([]string, error) {
	err := s.run(&command{Op: writeRange, Number: number, Path: dir})
	return s.Result.Files, err
}

// Compare ends the sort's input, and counts the differences between the sorted entries and a
// segment of the index. The segments must come in order, and a nil one must follow the last.
func (s *Session) Compare(index *store.Segment) error {
	return s.run(&command{Op: compare, Segment: index})
}

// SendFile sends a file to the session's Peer, which must call ReceiveFile.
func (s *Session) SendFile(path string) error { return s.run(&command{Op: sendFile, Path: path}) }

// AwaitAnswer follows the last SendFile, and returns the Peer's Answer. SendFile may return that too, if it is an error.
func (s *Session) AwaitAnswer() error { return s.run(&command{Op: awaitAnswer}) }

// ReceiveFile writes the SST file that the Peer sends, syncs it and checks it.
func (s *Session) ReceiveFile(path string) error { return s.run(&command{Op: receiveFile, Path: path}) }

// Answer tells the Peer what has become of its files.
func (s *Session) Answer(failure *pgerr.Error) error {
	return s.run(&command{Op: answer, Error: failure})
}

// CheckFile fails unless every block of an SST file passes its checksum. An ingest reads only a file's ends.
func (s *Session) CheckFile(path string) error { return s.run(&command{Op: checkFile, Path: path}) }

package replication

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/datum"
)

const (
	// pingInterval is how often the client is asked for a sign of life, and given one even if a period takes long.
	pingInterval = 5 * time.Second
	// allDatabases is the option with which a backup gets every table, and by its primary key.
	allDatabases = "all_databases"
	// statusBytes is the length of a client's status update.
	statusBytes = 34
)

// outputOptions reads the options of pgoutput. Those that only allow further kinds of message have no effect.
func outputOptions(options map[string]string) (publications []string, binary bool, err error) {
	for name := range options {
		if !slices.Contains([]string{"proto_version", "publication_names", "binary", "messages", "streaming", "two_phase", "origin", allDatabases}, name) {
			return nil, false, pgerr.New(pgerr.InvalidParameterValue, "unrecognized pgoutput option: %s", name)
		}
	}
	if !slices.Contains([]string{"1", "2", "3"}, options["proto_version"]) {
		return nil, false, pgerr.New(pgerr.FeatureNotSupported, "proto_version must be 1, 2 or 3")
	}
	if options[allDatabases] != "" {
		return nil, false, nil
	}
	names := parser{tokens: token.FindAllString(options["publication_names"], -1)}
	for more := true; more; more = names.accept(",") {
		publications = append(publications, names.value())
	}
	if names.failed || len(names.tokens) > 0 {
		return nil, false, pgerr.New(pgerr.InvalidParameterValue, "publication_names must be a list of names")
	}
	if value, given := options["binary"]; given {
		on, err := datum.ParseText(datum.Bool.Type(), value, nil)
		return publications, err == nil && on.Bool(), err
	}
	return publications, false, nil
}

func (s *Sender) start(ctx context.Context, c *Command) error {
	publications, inBinary, err := outputOptions(c.options)
	if err != nil {
		return err
	}
	authorize := func(schema *catalog.Schema) error { return s.Authorize(schema, s.Database.ID, len(publications) == 0) }
	if err := authorize(s.Feed.Leases.Latest()); err != nil {
		return err
	}
	claim := s.temporary[c.slot]
	if claim == nil {
		if claim, err = s.Feed.Claim(ctx, c.slot, s.PID); err != nil {
			return err
		}
		defer claim.Release()
	}
	if claim.Database != s.Database.ID {
		return pgerr.New(pgerr.NotInPrerequisiteState, "replication slot %q was not created in this database", c.slot)
	}
	reader, err := claim.Read(ctx, c.start.through(), publications, authorize)
	if err != nil {
		return err
	}
	defer reader.Close()
	var w walStream
	w.sent.Store(uint64(After(reader.Position)))
	send := func(ctx context.Context, out Stream) error {
		w.out = out
		return w.run(ctx, reader, &encoder{commitTime: s.commitTime(ctx), out: &w, binary: inBinary, keysOnly: len(publications) == 0, described: map[catalog.TableID]*description{}})
	}
	return s.Conn.CopyBoth(ctx, send, func(message []byte) {
		if len(message) == statusBytes && message[0] == 'r' {
			flushed := binary.BigEndian.Uint64(message[9:])
			claim.Confirm(LSN(min(flushed, w.sent.Load())).through())
		}
	})
}

// A walStream frames the messages of the streaming replication protocol.
type walStream struct {
	sent atomic.Uint64 // an LSN: the client has been sent every transaction before it

	mu    sync.Mutex
	out   Stream
	frame []byte
}

func (w *walStream) run(ctx context.Context, reader *feed.Reader, sink feed.Sink) error {
	defer async.Spawn(func(ctx context.Context) {
		for async.Sleep(ctx, pingInterval) && contain.Run(func() error { return w.keepalive(true) }) == nil {
		}
	})()
	for {
		if err := reader.Next(ctx, sink); err != nil {
			return err
		}
		w.sent.Store(max(w.sent.Load(), uint64(idleAt(reader.Position))))
		if err := w.keepalive(false); err != nil {
			return err
		}
	}
}

func appendTime(b []byte, t time.Time) []byte {
	return datum.AppendBinary(b, datum.TimestampTZ.Type(), datum.NewTimestamp(t))
}

func appendBool(b []byte, v bool) []byte {
	return datum.AppendBinary(b, datum.Bool.Type(), datum.NewBool(v))
}

func (w *walStream) keepalive(wantsReply bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.frame = binary.BigEndian.AppendUint64(append(w.frame[:0], 'k'), w.sent.Load())
	if err := w.out.Send(appendBool(appendTime(w.frame, time.Now()), wantsReply)); err != nil {
		return err
	}
	return w.out.Flush()
}

// data sends a message of the plugin. One that ends a transaction lets the client confirm its position.
func (w *walStream) data(at LSN, message []byte, endsTransaction bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if endsTransaction {
		w.sent.Store(uint64(at))
	}
	w.frame = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(w.frame[:0], 'w'), uint64(at)), uint64(at))
	w.frame = append(appendTime(w.frame, time.Now()), message...)
	return w.out.Send(w.frame)
}

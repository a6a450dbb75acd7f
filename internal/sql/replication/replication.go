// Package replication serves the change feed (package feed) as PostgreSQL's logical replication: the commands of a
// replication connection, its stream in the format of pgoutput, and the statements about publications.
//
// Invariants:
//
//   - A slot advances only as far as its consumer has confirmed, and has been sent.
//   - The stream names no position until it has had every transaction before that.
package replication

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/jobs/feed"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
)

// Plugin is the one format of a stream.
const Plugin = "pgoutput"

// A Conn is the client's connection.
type Conn interface {
	Columns([]plan.Column, []plan.Origin) error
	Row([]datum.Datum) error
	// CopyBoth begins a stream, and returns once the client has ended it, or send has failed. Meanwhile another
	// goroutine passes each of the client's messages to receive.
	CopyBoth(ctx context.Context, send func(context.Context, Stream) error, receive func(message []byte)) error
}

// A Stream takes the messages for a client.
type Stream interface {
	Send(message []byte) error
	Flush() error
}

// A Sender runs the commands of one connection. It must be closed.
type Sender struct {
	Feed     *feed.Service
	Clock    *clock.Clock
	Conn     Conn
	PID      uint32
	Database *catalog.Table // of the next command
	// Authorize fails unless the user may replicate a database under a schema, or with isBackup, all databases.
	Authorize func(schema *catalog.Schema, database catalog.TableID, isBackup bool) error
	// UseSnapshot is SET TRANSACTION SNAPSHOT in the connection's session.
	UseSnapshot func(ctx context.Context, snapshot string) error

	temporary map[string]*feed.Claim
}

// Close drops the connection's temporary slots.
func (s *Sender) Close() {
	for _, claim := range s.temporary {
		claim.Release()
	}
}

// Run runs a command, and returns its tag.
func (s *Sender) Run(ctx context.Context, c *Command) (tag string, err error) {
	switch own := s.temporary[c.slot]; {
	case c.name == identifySystem:
		err = s.identify(ctx)
	case c.name == createSlot:
		err = s.createSlot(ctx, c)
	case c.name == startReplication:
		err = s.start(ctx, c)
	case c.name == alterSlot:
		err = s.alterSlot(ctx, c)
	case own != nil:
		delete(s.temporary, c.slot)
		own.Release()
	default:
		err = s.Feed.DropSlot(ctx, c.slot, c.wait)
	}
	return c.name, err
}

// answer sends a result of one row.
func (s *Sender) answer(names []string, row ...datum.Datum) error {
	var columns []plan.Column
	for _, name := range names {
		kind := datum.Text
		if name == "timeline" {
			kind = datum.Int4
		}
		columns = append(columns, plan.Column{Name: name, Type: kind.Type()})
	}
	return cmp.Or(s.Conn.Columns(columns, nil), s.Conn.Row(row))
}

// Current returns a position after every acknowledged commit.
func Current(ctx context.Context, s *feed.Service) (LSN, error) {
	if err := s.Leases.Confirm(ctx, false); err != nil {
		return 0, err
	}
	now, err := s.Clock.Now()
	if err != nil {
		return 0, err
	}
	through := shardapi.GridCeiling(now.Latest)
	return After(through), s.Clock.WaitPast(ctx, through)
}

func (s *Sender) identify(ctx context.Context) error {
	position, err := Current(ctx, s.Feed)
	if err != nil {
		return err
	}
	return s.answer([]string{"systemid", "timeline", "xlogpos", "dbname"},
		datum.NewText(strconv.FormatUint(s.Feed.Plane.Cluster().ID, 10)), datum.NewInt(1), datum.NewText(position.String()), datum.NewText(s.Database.Name))
}

// DatabaseOf returns a session's database.
func DatabaseOf(schema *catalog.Schema, path catalog.Path) (*catalog.Table, error) {
	if database := schema.Database(path.Database); database != nil {
		return database, nil
	}
	return nil, pgerr.New(pgerr.InvalidCatalogName, "database %q does not exist", path.Database)
}

// CheckPlugin refuses any but Plugin.
func CheckPlugin(name string) error {
	if name != Plugin {
		return pgerr.Unsupported("an output plugin other than " + Plugin)
	}
	return nil
}

// failover is the option that asks for a slot to outlast its server. Every slot does.
const failover = "failover"

func (s *Sender) alterSlot(ctx context.Context, c *Command) error {
	for name := range c.options {
		if name != failover {
			return pgerr.Unsupported("the option %s of a replication slot", name)
		}
	}
	slots, err := s.Feed.Slots(ctx)
	if err == nil && !slices.ContainsFunc(slots, func(slot feed.Slot) bool { return slot.Name == c.slot }) {
		return pgerr.New(pgerr.UndefinedObject, "replication slot %q does not exist", c.slot)
	}
	return err
}

func (s *Sender) createSlot(ctx context.Context, c *Command) error {
	action := cmp.Or(c.options["snapshot"], "export")
	delete(c.options, failover)
	for name, value := range c.options {
		if name != "snapshot" || action != "export" && action != "nothing" && action != "use" {
			return pgerr.Unsupported("the option %s %q of a replication slot", name, value)
		}
	}
	if err := CheckPlugin(c.plugin); err != nil {
		return err
	}
	claim, err := s.Feed.CreateSlot(ctx, c.slot, s.Database.ID, c.temporary, s.PID)
	if err != nil {
		return err
	}
	snapshot, exported := strconv.FormatInt(int64(claim.Confirmed), 10), datum.Null
	switch action {
	case "export": // the slot retains it
		exported = datum.NewText(snapshot)
	case "use":
		if err := s.UseSnapshot(ctx, snapshot); err != nil {
			claim.Discard()
			return err
		}
	}
	if !c.temporary {
		claim.Release()
	} else if s.temporary == nil {
		s.temporary = map[string]*feed.Claim{c.slot: claim}
	} else {
		s.temporary[c.slot] = claim
	}
	return s.answer([]string{"slot_name", "consistent_point", "snapshot_name", "output_plugin"},
		datum.NewText(c.slot), datum.NewText(After(claim.Confirmed).String()), exported, datum.NewText(Plugin))
}

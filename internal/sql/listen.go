package sql

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/notify"
	"ledgerline/internal/table"
)

// This file has LISTEN, UNLISTEN and NOTIFY, which take effect when their transaction commits.

const (
	// The first two are PostgreSQL's.
	maxChannelBytes = 63
	maxPayloadBytes = 7999
	maxChannels     = 1000 // of one session
)

// A channelAction is one of those statements.
type channelAction struct {
	command string
	notify.Notification
}

// channelActions are those of a transaction. They are charged to its session's memory.
type channelActions struct {
	list     []channelAction
	notified map[notify.Notification]bool
	listens  int
}

// bytes counts a notification's entry in the map too.
func (a *channelAction) bytes() int { return 2 * a.Bytes() }

// addChannelAction leaves out a notification that the transaction has already.
func (b *txnBlock) addChannelAction(ctx context.Context, command, channel, payload string) error {
	schema, err := planner{engine: b.engine}.schema(ctx)
	if err == nil {
		err = b.checkHome(schema)
	}
	if err == nil {
		err = b.checkConnect(schema)
	}
	if err != nil {
		return err
	}
	database, actions := uint32(schema.Database(b.settings.Planner.Path.Database).ID), &b.channels
	a := channelAction{command, notify.Notification{Channel: notify.Channel{Database: database, Name: strings.Clone(channel)}, Payload: strings.Clone(payload), PID: int32(b.pid)}}
	if command == "NOTIFY" && actions.notified[a.Notification] {
		return nil
	}
	if err := b.memory.charge(a.bytes(), "a notification"); err != nil {
		return err
	}
	b.transaction(false) // whose commit or rollback settles it
	if actions.notified == nil {
		actions.notified = map[notify.Notification]bool{}
	}
	actions.list = append(actions.list, a)
	if command == "NOTIFY" {
		actions.notified[a.Notification] = true
	}
	return nil
}

// keepChannelActions forgets all but the first n.
func (b *txnBlock) keepChannelActions(n int) {
	for _, a := range b.channels.list[n:] {
		b.memory.Shrink(a.bytes())
		if a.command == "NOTIFY" {
			delete(b.channels.notified, a.Notification)
		}
	}
	b.channels.list = b.channels.list[:n]
	if n == 0 {
		b.channels = channelActions{}
	}
}

// commitWithChannelActions applies them if the commit succeeds. A session gets its own notifications, also those that came before its LISTEN.
func (b *txnBlock) commitWithChannelActions(ctx context.Context) error {
	actions, listens := b.channels.list, b.channels.listens > 0
	var items []*notify.Notification
	var changes []notify.Change
	for _, a := range actions {
		if a.command == "NOTIFY" {
			items = append(items, new(a.Notification))
		} else {
			changes = append(changes, notify.Change{Channel: a.Channel, Listens: a.command == "LISTEN"})
		}
	}
	var intent *notify.Intent
	if len(items) > 0 {
		intent = b.engine.Notifications.Intend(items)
		if _, err := intent.Deadline(ctx, 0); err != nil {
			intent.Withdraw()
			b.rollbackWrites()
			return err
		}
		if b.txn != nil {
			b.txn.SetFencing(intentFencing{&b.advisory, intent})
			b.txn.NoteOutside() // the commit must lie above all the notifications that etcd had before the intent
		}
	}
	previous := b.lastCommit
	err := b.commitTxn(ctx)
	b.keepChannelActions(0)
	if err == nil && len(changes) > 0 {
		b.listener.Change(changes...)
	}
	switch {
	case intent == nil:
	case err == nil:
		fault.Reach("sql.notifying")
		var committed base.Timestamp
		if b.lastCommit != previous {
			committed = b.lastCommit
		}
		intent.Publish(ctx, items, committed, b.listener)
	case pgerr.Is(err, pgerr.CompletionUnknown):
		intent.Abandon()
	default:
		intent.Withdraw()
	}
	if err == nil && listens {
		b.awaitCommittedDDL(ctx)
	}
	return err
}

// awaitCommittedDDL follows a LISTEN. A transaction's DDL is installed after its commit point, and so perhaps after
// its lost notifications have disconnected the listeners. One that comes back must not read the old definitions.
func (b *txnBlock) awaitCommittedDDL(ctx context.Context) {
	p := planner{engine: b.engine}
	schema, err := p.confirmedSchema(ctx)
	if err != nil || p.awaitInstalls(ctx, schema) != nil {
		b.listener.Disconnect()
	}
}

// intentFencing holds a commit to the deadline of its intent to notify, and to that of its session's locks.
type intentFencing struct {
	locks  table.Fencing
	intent *notify.Intent
}

// HoldsAny implements table.Fencing.
func (intentFencing) HoldsAny() bool { return true }

// Deadline implements table.Fencing.
func (f intentFencing) Deadline(ctx context.Context, needed time.Duration) (base.Timestamp, error) {
	f.intent.Pin()
	deadline, err := f.intent.Deadline(ctx, needed)
	if err != nil || !f.locks.HoldsAny() {
		return deadline, err
	}
	locked, err := f.locks.Deadline(ctx, needed)
	return min(deadline, cmp.Or(locked, deadline)), err
}

// NoteRefusal implements table.RefusalWatcher.
func (f intentFencing) NoteRefusal() { f.intent.Unpin() }

// Notify runs NOTIFY and pg_notify.
func (v *variables) Notify(ctx context.Context, channel, payload string) error {
	switch {
	case channel == "":
		return pgerr.New(pgerr.InvalidParameterValue, "channel name cannot be empty")
	case len(channel) > maxChannelBytes:
		return pgerr.New(pgerr.InvalidParameterValue, "channel name too long")
	case len(payload) > maxPayloadBytes:
		return pgerr.New(pgerr.InvalidParameterValue, "payload string too long")
	}
	if err := v.block.engine.Notifications.CheckRoom(); err != nil {
		return err
	}
	return v.block.addChannelAction(ctx, "NOTIFY", channel, payload)
}

// Channels returns those on which the session listens.
func (v *variables) Channels() []string {
	if v.block.listener == nil {
		return nil
	}
	return v.block.listener.Channels()
}

// Listener returns nil until the session has run LISTEN.
func (s *Session) Listener() *notify.Listener { return s.block.listener }

func (s *Session) listen(ctx context.Context, channel string) error {
	if listening := s.variables.Channels(); len(listening)+s.block.channels.listens >= maxChannels && !slices.Contains(listening, channel) {
		return pgerr.New(pgerr.ProgramLimitExceeded, "a session can listen on at most %d channels", maxChannels)
	}
	if err := s.engine.Notifications.Watch(ctx); err != nil {
		return err
	}
	if s.block.listener == nil {
		s.block.listener = s.engine.Notifications.NewListener(s.client.Terminate)
		user, leases := s.block.user, s.engine.Leases // it is called on other goroutines
		s.block.listener.Authorize = func(database uint32) error {
			schema := leases.Latest()
			return user.CheckScope(schema, schema.Scope(catalog.TableID(database)), catalog.Connect)
		}
	}
	s.block.channels.listens++
	return s.block.addChannelAction(ctx, "LISTEN", channel, "")
}

// unlisten takes the empty name for all channels.
func (s *Session) unlisten(ctx context.Context, channel string) error {
	if s.block.listener == nil {
		return nil
	}
	return s.block.addChannelAction(ctx, "UNLISTEN", channel, "")
}

func (s *Session) stopListening() {
	if s.block.listener != nil {
		s.block.listener.Change(notify.Change{})
	}
}

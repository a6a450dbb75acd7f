package sql

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/exec"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/sql/system"
	"ledgerline/internal/value/datum"
)

// The bits of a DECLARE's options, as the parser sets them.
const (
	declaredBinary   = 1 << 0
	declaredScroll   = 1 << 1
	declaredNoScroll = 1 << 2
	declaredHold     = 1 << 5
)

// A cursor is what a portal that DECLARE has made has besides. It computes rows as they are fetched,
// at the snapshot of its DECLARE. With SCROLL it keeps them. With HOLD it computes and keeps the rest
// before its transaction commits, and from then on needs no snapshot.
//
// Rows are numbered from 1. The position 0 is before the first, and count+1 after the last.
type cursor struct {
	scroll, hold bool
	held         bool // its transaction has committed
	declared     time.Time

	position int64
	count    int64 // of the rows computed so far
	complete bool  // there are no more

	kept      *exec.KeptRows // nil until it keeps rows
	discarded int64          // how many rows came before the first that is kept
}

// cursorQuery returns the query of a DECLARE.
func cursorQuery(q *query, parameters []datum.Type) *query {
	return &query{text: q.text, tree: q.tree.GetDeclareCursorStmt().Query, declared: parameters, variables: q.variables}
}

func (s *Session) declare(ctx context.Context, p *Portal, statement *pg.DeclareCursorStmt, alone bool) error {
	c := &cursor{scroll: statement.Options&declaredScroll != 0, hold: statement.Options&declaredHold != 0, declared: time.Now()}
	switch {
	case statement.Options&declaredBinary != 0:
		return pgerr.Unsupported("a BINARY cursor").WithHint("Ask for the binary format in the Bind message of the FETCH.")
	case c.scroll && statement.Options&declaredNoScroll != 0:
		return pgerr.New(pgerr.InvalidCursorDefinition, "cannot specify both SCROLL and NO SCROLL")
	case alone && !c.hold:
		return onlyInBlock("DECLARE CURSOR")
	}
	infers, parameters := p.source.version != 0, p.target.Parameters
	if infers {
		parameters = p.target.query.declared
	}
	target, err := s.describe(ctx, cursorQuery(p.target.query, parameters))
	if err != nil {
		return err
	}
	target.now = p.target.now
	if writes := target.plan.Writes; writes != "" && (writes != plan.LocksRows || c.scroll || c.hold) {
		return pgerr.Unsupported("%s in this kind of cursor", writes)
	}
	parts, err := syntax.Split(nil, target.query.text)
	if err != nil {
		return err
	}
	target.footprint = parts[0].Footprint() + int64(target.plan.Bytes)
	args, err := s.rereadArguments(p, target.Parameters)
	if err == nil {
		err = s.portals.bind(statement.Portalname, target, args, nil)
	}
	if err != nil {
		return err
	}
	opened := s.portals.get(statement.Portalname)
	s.portals.started++
	opened.sequence, opened.cursor = s.portals.started, c
	if infers {
		opened.source.version, opened.source.sent = target.inferred, append(opened.source.sent, p.source.sent...)
	}
	if err := s.open(ctx, opened); err != nil {
		s.portals.close(statement.Portalname)
		return err
	}
	if c.scroll {
		c.kept = s.engine.workspace.Limited(s.settings.TempFileBytes).NewKeptRows(opened.Statement.Columns)
	}
	return nil
}

// open starts a new portal, and leaves it suspended before its first row.
func (s *Session) open(ctx context.Context, p *Portal) error {
	p.state = suspended
	ticket, err := s.block.admit(ctx, p.target.plan.Plan)
	if err != nil {
		return err
	}
	defer ticket.Leave()
	if err := s.openPortal(ctx, p, false); err != nil {
		return err
	}
	return s.portals.suspend(p)
}

// cursor returns the portal of an open cursor, or one that Bind has made.
func (set *portalSet) cursor(name string) (*Portal, error) {
	if p := set.named[name]; p != nil && p.state != closed {
		return p, nil
	}
	return nil, pgerr.New(pgerr.InvalidCursorName, "cursor %q does not exist", name)
}

// fetchColumns returns the columns of a FETCH, which are those of the cursor that now has the name.
func (set *portalSet) fetchColumns(statement *pg.FetchStmt) []plan.Column {
	if p, err := set.cursor(statement.Portalname); err == nil && !statement.Ismove {
		return p.Statement.Columns
	}
	return nil
}

func (set *portalSet) closeCursor(name string, running *Portal) (command string, err error) {
	if name == "" {
		set.closeAllBut(running)
		return "CLOSE CURSOR ALL", nil
	}
	p, err := set.cursor(name)
	if p == running {
		err = pgerr.New(pgerr.InvalidCursorState, "cannot drop active portal %q", name)
	}
	if err == nil {
		set.close(name)
	}
	return "CLOSE CURSOR", err
}

// fetch runs FETCH and MOVE.
func (s *Session) fetch(ctx context.Context, p *Portal, statement *pg.FetchStmt) (tag Tag, err error) {
	source, err := s.portals.cursor(statement.Portalname)
	if err != nil {
		return tag, err
	}
	if source.state == failed {
		return tag, errPortalFailed
	}
	if source.cursor == nil { // for this FETCH it is a cursor without SCROLL
		if planned := source.target.plan; source.state == bound || planned == nil || planned.Columns == nil {
			return tag, pgerr.Unsupported("FETCH from a portal that is not a query")
		}
		c := &cursor{position: source.position, count: source.position, complete: source.state == finished}
		if c.complete {
			c.position++
		}
		source.cursor = c
		defer func() { source.cursor, source.position = nil, c.count }()
	}
	if !sameColumns(p.Statement.Columns, s.portals.fetchColumns(statement)) {
		return tag, pgerr.ErrResultChanged
	}
	if err := s.block.confirmPortal(ctx, source); err != nil {
		return tag, err
	}
	tag = Tag{Command: "MOVE", Counted: true}
	var send func([]datum.Datum) error
	if !statement.Ismove {
		if err := p.sendHeader(s.client); err != nil {
			return tag, err
		}
		tag.Command, send = "FETCH", s.client.Row
	}
	s.block.statement, source.run.Env.Zone = source.run.Statement, s.Location()
	tag.Rows, err = source.move(ctx, statement.Direction, statement.HowMany, send)
	if err != nil {
		source.fail()
	}
	return tag, err
}

// move counts the rows that a FETCH returns, and passes them to send unless that is nil.
func (p *Portal) move(ctx context.Context, direction pg.FetchDirection, distance int64, send func([]datum.Datum) error) (rows int64, err error) {
	c, step, visits := p.cursor, int64(0), int64(1)
	first := c.position
	distance = max(min(distance, math.MaxInt64/2), -math.MaxInt64/2) // ALL is the largest number
	switch direction {
	case pg.FetchDirection_FETCH_ABSOLUTE:
		first = distance
		if distance < 0 {
			err = c.checkScrolls()
			if err == nil {
				_, err = p.visit(ctx, math.MaxInt64, nil)
			}
			first += c.count + 1
		}
	case pg.FetchDirection_FETCH_RELATIVE:
		first += distance
	case pg.FetchDirection_FETCH_BACKWARD:
		distance = -distance
		fallthrough
	default:
		if distance != 0 {
			visits = max(distance, -distance)
			step = distance / visits
		}
		first += step
	}
	if onRow := c.position > 0 && c.position <= c.count; err == nil && (step < 0 || first < c.position || first == c.position && onRow && send != nil) {
		err = c.checkScrolls()
	}
	for found := true; err == nil && found && rows < visits; first += step {
		found, err = p.visit(ctx, first, send)
		if found {
			rows++
		}
	}
	return rows, err
}

func (c *cursor) checkScrolls() error {
	if c.scroll {
		return nil
	}
	return pgerr.New(pgerr.NotInPrerequisiteState, "cursor can only scan forward").WithHint("Declare it with SCROLL option to enable backward scan.")
}

// visit puts a cursor on a row, or beyond the end that is nearest to it, and reports whether there is such a row.
func (p *Portal) visit(ctx context.Context, number int64, send func([]datum.Datum) error) (found bool, err error) {
	c := p.cursor
	row, err := p.computeUpTo(ctx, number)
	c.position = max(min(number, c.count+1), 0)
	switch {
	case err != nil || number < 1 || number > c.count:
		return false, err
	case send == nil:
		return true, nil
	case c.kept != nil:
		return true, c.kept.Deliver(ctx, int(number-c.discarded-1), send)
	}
	return true, p.run.Deliver(row, send)
}

// computeUpTo returns the last row that it has computed.
func (p *Portal) computeUpTo(ctx context.Context, number int64) (row []datum.Datum, err error) {
	for c := p.cursor; c.count < number && !c.complete && err == nil; {
		row, err = p.run.Next(ctx)
		switch {
		case err != nil:
		case row == nil:
			c.complete, p.state = true, finished
			p.endRun()
		default:
			c.count, row = c.count+1, row[:len(p.Statement.Columns)]
			if c.kept != nil {
				err = c.kept.Add(row)
			}
		}
	}
	return row, err
}

// completeHeldCursors computes the rest of each cursor WITH HOLD, while its transaction can still read.
func (b *txnBlock) completeHeldCursors(ctx context.Context) error {
	for _, p := range b.portals.named {
		c := p.cursor
		if c == nil || !c.hold || c.complete || p.state == failed {
			continue
		}
		if err := b.confirmPortal(ctx, p); err != nil {
			return err
		}
		if c.kept == nil {
			c.kept, c.discarded = b.engine.workspace.Limited(b.settings.TempFileBytes).NewKeptRows(p.Statement.Columns), c.count
		}
		b.statement, p.run.Env.Zone = p.run.Statement, b.settings.Planner.Zone
		if _, err := p.computeUpTo(ctx, math.MaxInt64); err != nil {
			p.fail()
			return err
		}
	}
	return nil
}

// holdCursors lets the cursors WITH HOLD outlive the transaction, which has committed.
func (set *portalSet) holdCursors() {
	for _, p := range set.named {
		if p.cursor != nil && p.state != failed {
			p.cursor.held = p.cursor.hold
		}
	}
}

// Cursors implements system.Session.
func (v *variables) Cursors() (cursors []system.Cursor) {
	named := v.block.portals.named
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if c := named[name].cursor; c != nil && !c.declared.IsZero() {
			cursors = append(cursors, system.Cursor{Name: name, Statement: named[name].Statement.Text(), Hold: c.hold, Scroll: c.scroll, Declared: c.declared})
		}
	}
	return cursors
}

package sql

import (
	"context"

	"ledgerline/internal/datum"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/sql/exec"
)

// maxPortals bounds the named portals of a transaction, each of which may hold pages of rows.
const maxPortals = 1000

type portalState uint8

const (
	closed portalState = iota
	bound
	suspended
	finished
)

// A Portal is a statement with its arguments, and how far it has run. It ends with its transaction.
type Portal struct {
	Statement *Statement
	Formats   []int16 // as given to Bind

	state    portalState
	target   *Statement // what runs: Statement, or the one that it EXECUTEs
	args     []datum.Datum
	announce bool   // the client has yet to be told the columns
	shown    bool   // the client has been sent something of the result
	started  uint64 // the session's count of runs when it did
	run      exec.Execution
}

// bind makes p a new portal. It reuses p's memory: the unnamed one is bound for each request.
func (p *Portal) bind(statement *Statement, args []datum.Datum, formats []int16) {
	p.close()
	p.Statement, p.Formats = statement, append(p.Formats[:0], formats...)
	p.state, p.target, p.args = bound, statement, append(p.args[:0], args...)
	p.announce, p.shown, p.started = false, false, 0
}

func (p *Portal) close() {
	if p.state != closed {
		p.run.Close()
		clear(p.args)
		p.state = closed
	}
}

// Bind makes a portal. The arguments have the statement's parameter types.
func (s *Session) Bind(name string, statement *Statement, args []datum.Datum, formats []int16) (err error) {
	defer s.conclude(&err)
	if err := s.block.admits(statement.query.tree); err != nil {
		return err
	}
	portal := &s.unnamed
	switch {
	case name == "":
	case s.portals[name] != nil:
		return pgerr.New(pgerr.DuplicateCursor, "cursor %q already exists", name)
	case len(s.portals) >= maxPortals:
		return pgerr.New(pgerr.ProgramLimitExceeded, "a transaction can have at most %d portals", maxPortals)
	default:
		portal = &Portal{}
		s.portals[name] = portal
	}
	s.enterBlock()
	portal.bind(statement, args, formats)
	return nil
}

// Portal returns a portal.
func (s *Session) Portal(name string) (*Portal, error) {
	if portal := s.portal(name); portal != nil && portal.state != closed {
		return portal, nil
	}
	s.Fail()
	return nil, pgerr.New(pgerr.InvalidCursorName, "portal %q does not exist", name)
}

func (s *Session) portal(name string) *Portal {
	if name == "" {
		return &s.unnamed
	}
	return s.portals[name]
}

// ClosePortal closes a portal, if there is one.
func (s *Session) ClosePortal(name string) {
	if portal := s.portal(name); portal != nil {
		portal.close()
		delete(s.portals, name)
	}
}

// closePortals closes those that were the given run or a later one; with 0, all.
func (s *Session) closePortals(since uint64) {
	if s.unnamed.started >= since {
		s.unnamed.close()
	}
	for name, portal := range s.portals {
		if portal.started >= since {
			s.ClosePortal(name)
		}
	}
}

func (s *Session) hasSuspendedPortal() bool {
	for _, portal := range s.portals {
		if portal.state == suspended {
			return true
		}
	}
	return s.unnamed.state == suspended
}

// Execute runs a portal until it ends, or is suspended after maxRows rows (0 for
// no limit). beforeSync says that Sync comes next, so that a statement which is
// alone in its transaction can commit as it runs, and be run again after a conflict.
func (s *Session) Execute(ctx context.Context, portal *Portal, maxRows int64, beforeSync bool) (suspended bool, err error) {
	defer s.vacate(portal)
	defer s.conclude(&err)
	target, err := s.unshelve(ctx, portal.target)
	if err != nil {
		return false, err
	}
	portal.target = target
	return s.execute(ctx, portal, maxRows, beforeSync)
}

// Sync commits the implicit transaction, if there is one.
func (s *Session) Sync(ctx context.Context) (err error) {
	defer s.conclude(&err)
	return s.endImplicit(ctx)
}

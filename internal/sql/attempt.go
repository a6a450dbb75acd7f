package sql

import (
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/sql/system"
)

// A node may run a statement again without telling the client. Whatever an attempt has done outside its
// transaction is then either undone, or is a lasting effect, after which there is no further attempt.

// An attemptMark is the state of a session before a statement's first attempt.
type attemptMark struct {
	effects  uint64
	portals  uint64
	settings settings.Snapshot
	drawn    system.Remembered
}

func (s *Session) markAttempt() attemptMark {
	return attemptMark{s.variables.effects, s.portals.started, s.settings.Snapshot(), s.variables.drawn.Snapshot()}
}

// canReturnTo reports whether nothing since a mark has had a lasting effect.
func (s *Session) canReturnTo(mark *attemptMark) bool { return s.variables.effects == mark.effects }

func (s *Session) returnTo(mark *attemptMark) {
	s.settings.Restore(mark.settings)
	s.portals.closeSince(mark.portals + 1)
	s.variables.drawn.Remembered = mark.drawn
}

// NoteEffect implements system.Session.
func (v *variables) NoteEffect() { v.effects++ }

// noteUseOf comes before a portal is moved or closed. One that the client's statement has opened goes with the attempt.
func (s *Session) noteUseOf(p *Portal) {
	if p != nil && len(s.running) > 0 && p.sequence < s.running[0].sequence {
		s.variables.NoteEffect()
	}
}

package sql

import (
	"ledgerline/internal/clock"
	"ledgerline/internal/table"
)

// functions is a Session as system functions see it: a system.Session.
type functions Session

func (f *functions) User() string                { return f.user }
func (f *functions) Statement() *table.Statement { return f.block.statement }
func (f *functions) LastCommit() clock.Timestamp { return f.lastCommit }
func (f *functions) SeesPublic() bool            { return !f.settings.Planner.NoPublic }

func (f *functions) Setting(name string) (string, error) { return (*Session)(f).setting(name) }

func (f *functions) Set(name, value string, local bool) error {
	return (*Session)(f).set(name, value, local)
}

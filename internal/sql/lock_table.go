package sql

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/advisory"
)

const (
	// shareUpdateExclusive is the parser's number for the strongest mode of LOCK TABLE that holds up no write.
	shareUpdateExclusive = 4
	// tableLockClass is the first half of the advisory lock that stands for a table. It is the OID of pg_class.
	tableLockClass = 1259
)

// lockTable runs LOCK TABLE in the modes that let writes go on. The three weakest conflict only with modes that are refused,
// and with DDL, which waits for no transaction here. SHARE UPDATE EXCLUSIVE also conflicts with itself, which is how
// some migration tools keep each other out, so it takes an advisory lock.
func (s *Session) lockTable(ctx context.Context, statement *pg.LockStmt) error {
	if s.block.kind != explicit {
		return onlyInBlock("LOCK TABLE")
	}
	if statement.Mode > shareUpdateExclusive {
		return pgerr.Unsupported("LOCK TABLE in a mode that blocks writes").WithHint("Use an advisory lock, or SELECT ... FOR UPDATE.")
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return err
	}
	for _, item := range statement.Relations {
		t, err := s.settings.Planner.Table(schema, item.GetRangeVar())
		if err != nil {
			return err
		}
		if statement.Mode < shareUpdateExclusive {
			continue
		}
		granted, err := s.variables.AdvisoryLocks().Lock(ctx, advisory.Request{
			Key: advisory.Key{Value: tableLockClass<<32 | int64(t.ID), Pair: true}, Mode: advisory.Exclusive,
			Transaction: true, Try: statement.Nowait, Timeout: s.settings.LockTimeout,
		})
		if err != nil {
			return err
		}
		if !granted {
			return pgerr.New(pgerr.LockNotAvailable, "could not obtain lock on relation %q", t.Name)
		}
	}
	return nil
}

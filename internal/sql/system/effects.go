package system

import (
	"slices"

	"ledgerline/internal/sql/plan"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// repeatable lists the volatile functions that change nothing, or only what is undone before a statement runs
// again. So do the advisory locks of a transaction. nextval may leave gaps. Every other has a lasting effect.
var repeatable = []string{
	"current_setting", "set_config", "set_limit", "pg_notify", "pg_sleep", "nextval", "currval", "lastval", "pg_blocking_pids", "pg_current_wal_lsn",
	"ledgerline.layout", "ledgerline.shard_of", "ledgerline.timestamp_at", "ledgerline.timeline_since", "ledgerline.wait_job",
	"ledgerline.unaltered_through", "ledgerline.same_columns_since", "ledgerline.partial_commits_since",
	"ledgerline.definition_changes_since", "ledgerline.last_changes_since", "ledgerline.shape", "ledgerline.shapes_at", "ledgerline.has_backup",
}

// prompt lists the volatile functions that tell a statement nothing of other sessions' commits, and do not wait for
// them, or else say so themselves. After any other, the statement's commit has the time confirmed again.
var prompt = []string{"current_setting", "set_config", "set_limit", "nextval", "currval", "lastval", "ledgerline.shard_of"}

// noteEffects makes a function tell its session of its lasting effects. One that returns false has had none.
// It also makes the function wait until the statement's time is confirmed.
func noteEffects(f *expr.Func) {
	if f.Volatility != expr.Volatile {
		return
	}
	eval, lasts := f.Eval, !slices.Contains(repeatable, f.Name) && !advisoryLocks[f.Name].Transaction
	isPrompt := slices.Contains(prompt, f.Name)
	f.Eval = func(env *expr.Env, args expr.Args) (datum.Datum, error) {
		if err := sessionOf(env).Statement().SettleConfirmation(env.Context); err != nil {
			return datum.Null, err
		}
		if !isPrompt {
			sessionOf(env).Statement().NoteOutside()
		}
		if !lasts {
			return eval(env, args)
		}
		if err := sessionOf(env).Statement().CheckIndependent(); err != nil {
			return datum.Null, err
		}
		result, err := eval(env, args)
		if err != nil || f.Result.Kind != datum.Bool || result.Bool() {
			sessionOf(env).NoteEffect()
		}
		return result, err
	}
}

// withEffects marks a function in FROM that has a lasting effect.
func withEffects(source *plan.Source) *plan.Source {
	rows := source.Rows
	source.Rows = func(env *expr.Env, args row) ([]row, error) {
		if err := sessionOf(env).Statement().SettleConfirmation(env.Context); err != nil {
			return nil, err
		}
		sessionOf(env).Statement().NoteOutside()
		sessionOf(env).NoteEffect()
		return rows(env, args)
	}
	return source
}

package system

import (
	"context"
	"errors"
	"testing"
	"time"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// An overdueContext has passed its deadline, but ends only some time after it has been asked for that.
type overdueContext struct {
	context.Context
	cancel context.CancelFunc
}

func (c overdueContext) Deadline() (time.Time, bool) {
	time.AfterFunc(10*time.Millisecond, c.cancel)
	return time.Now().Add(-time.Second), true
}

func TestASleepThatOutlastsItsDeadlineFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	call := expr.NewCall(volatileFunction("pg_sleep", datum.Void, sleep, datum.Float8), expr.NewConst(datum.NewFloat(0.001), datum.Float8.Type()))
	env := new(expr.Env)
	env.Context = overdueContext{ctx, cancel}
	if _, err := call.Eval(env, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v, want the context's error", err)
	}
}

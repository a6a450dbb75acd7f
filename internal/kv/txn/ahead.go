package txn

import "context"

// A ScanAhead is a Scan that runs while its transaction does other things. It must be ended by Wait or by Cancel.
type ScanAhead struct {
	txn    *Txn
	asked  []Scan
	cancel context.CancelFunc

	done  chan struct{} // is closed once the rest is set
	pages []Page
	err   error
}

// StartScan begins a Scan. It returns nil if the snapshot may yet advance.
func (t *Txn) StartScan(ctx context.Context, asked []Scan) *ScanAhead {
	if t.check.isPending() {
		return nil
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // a portal outlasts the call that it was last run by
	a, db, at := &ScanAhead{txn: t, asked: asked, cancel: cancel, done: make(chan struct{}), pages: make([]Page, len(asked))}, t.db, t.snapshot
	go func() {
		defer close(a.done)
		a.err = scans.readAt(ctx, db, at, asked, a.pages, nil)
	}()
	return a
}

// Wait returns what Scan would have. Only from here on do the pages count as read.
func (a *ScanAhead) Wait(ctx context.Context) ([]Page, error) {
	defer a.Cancel()
	select {
	case <-a.done:
		return a.txn.notePages(a.asked, a.pages, a.err)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Cancel returns once the scan has stopped.
func (a *ScanAhead) Cancel() {
	a.cancel()
	<-a.done
}

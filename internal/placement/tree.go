package placement

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/control"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// etcd tells every node that the map has changed, but not how. The changes
// travel down a tree: the first fanOut nodes read them from etcd, and each node
// passes them to fanOut more. So no machine sends a change more than about fanOut
// times, however many nodes there are. A node that the tree fails asks etcd.
const (
	fanOut = 16
	// parentPatience is how long a node waits for its parent.
	parentPatience = time.Second
)

var (
	changesMethod = transport.NewMethod[changesRequest, changesReply](14, "placement.changes")

	updates = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_placement_updates_total", Help: "Times that this node was told of changes to the shard map, by where it got them.",
	}, []string{"source"})
)

// A changesRequest asks for what came after one revision, up to at least another.
type changesRequest struct{ after, until int64 }

// Wire implements wire.Message.
func (r *changesRequest) Wire(c *wire.Codec) {
	wire.Int(c, &r.after)
	wire.Int(c, &r.until)
}

type changesReply struct{ records []record }

// Wire implements wire.Message.
func (r *changesReply) Wire(c *wire.Codec) { wire.Messages(c, &r.records) }

// Run keeps the map current until ctx ends, and passes its changes on.
func (m *Map) Run(ctx context.Context, t *transport.Transport) {
	changesMethod.Handle(t, m.serveChanges)
	m.plane.Watch(ctx, editedKey, func(update control.Update) {
		if len(update.Changes) == 0 {
			return
		}
		revision := update.Changes[len(update.Changes)-1].Revision
		switch {
		case revision <= m.current.Load().revision:
		case m.askParent(ctx, t, revision):
			updates.WithLabelValues("parent").Inc()
		default:
			updates.WithLabelValues("etcd").Inc()
			_ = persist(ctx, func() error { // it fails only with ctx
				_, err := m.refresh(ctx)
				return err
			})
		}
	})
}

// parent returns the node that passes changes to another, or 0 if etcd does. It
// has a lower ID, so that no node waits for itself.
func (v *view) parent(node transport.NodeID) transport.NodeID {
	for parent := (node - 1) / fanOut; parent != 0 && parent < node; parent++ {
		if v.states[parent] == Active {
			return parent
		}
	}
	return 0
}

// askParent reports whether it has brought the copy up to a revision.
func (m *Map) askParent(ctx context.Context, t *transport.Transport, revision int64) bool {
	v := m.current.Load()
	parent := v.parent(t.Self())
	if parent == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, parentPatience)
	defer cancel()
	reply, err := changesMethod.Call(ctx, t, parent, &changesRequest{v.revision, revision})
	if err != nil {
		return false
	}
	if v, err = v.with(reply.records); err != nil {
		return false
	}
	m.adopt(v)
	return true
}

func (m *Map) serveChanges(ctx context.Context, _ transport.NodeID, request *changesRequest) (*changesReply, error) {
	for {
		v := m.current.Load()
		if v.revision >= request.until {
			return &changesReply{v.since(request.after)}, nil
		}
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

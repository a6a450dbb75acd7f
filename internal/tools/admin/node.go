package admin

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/progress"
)

// drainInterval is how often a drain's progress is polled. Each poll reads the whole registry.
const drainInterval = 500 * time.Millisecond

// A Node is a row of ledgerline.nodes.
type Node struct {
	ID            int64  `json:"id"`
	Address       string `json:"address"`
	Zone          string `json:"zone"`
	Live          bool   `json:"live"`
	SchemaVersion int64  `json:"schema_version"` // zero if it has no lease
	State         string `json:"state"`
	Replicas      int64  `json:"replicas"`
	Moving        int64  `json:"moving"`
	Etcd          bool   `json:"etcd"` // it is a voting member of the embedded etcd
}

const nodesQuery = "SELECT id, address, coalesce(zone, ''), live, coalesce(schema_version, 0), state, replicas, moving, etcd FROM ledgerline.nodes"

// describe puts a node's state and its liveness into a word or two.
func (n Node) describe() string {
	switch {
	case n.State == "active" && n.Live:
		return "live"
	case n.State == "active":
		return "down"
	case !n.Live && (n.State == "draining" || n.State == "drained"):
		return n.State + ", down"
	}
	return n.State
}

// ReadNode returns one node.
func ReadNode(ctx context.Context, dsns []string, id int64) (node Node, err error) {
	var nodes []Node
	err = ask(ctx, dsns, func(ctx context.Context, conn *pgx.Conn) (err error) {
		nodes, err = query[Node](ctx, conn, fmt.Sprint(nodesQuery, " WHERE id = ", id))
		return err
	})
	if err != nil {
		return Node{}, err
	}
	if len(nodes) == 0 {
		return Node{}, fmt.Errorf("there is no node %d", id)
	}
	return nodes[0], nil
}

// Drain asks the cluster to move a node's replicas elsewhere, and does not wait for the moves.
func Drain(ctx context.Context, dsns []string, id int64) error {
	return callNodeFunction(ctx, dsns, "drain_node", id)
}

// Undrain lets a node have replicas again.
func Undrain(ctx context.Context, dsns []string, id int64) error {
	return callNodeFunction(ctx, dsns, "undrain_node", id)
}

// Remove declares that a node will never return. A live one is drained first.
func Remove(ctx context.Context, dsns []string, id int64, out io.Writer) error {
	node, err := ReadNode(ctx, dsns, id)
	if err == nil && node.Live && node.State != "removed" {
		if err = Drain(ctx, dsns, id); err == nil {
			err = AwaitDrained(ctx, dsns, id, out)
		}
	}
	if err != nil {
		return err
	}
	return callNodeFunction(ctx, dsns, "remove_node", id)
}

func callNodeFunction(ctx context.Context, dsns []string, function string, id int64) error {
	return ask(ctx, dsns, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, fmt.Sprintf("SELECT ledgerline.%s($1)", function), id)
		return err
	})
}

// AwaitDrained shows a draining node's progress until it has no replica and no vote, in etcd or in the time quorum.
func AwaitDrained(ctx context.Context, dsns []string, id int64, out io.Writer) error {
	board := progress.NewBoard(out)
	defer board.Close()
	for total := int64(0); ; {
		node, err := ReadNode(ctx, dsns, id)
		switch {
		case err != nil:
			return err
		case node.State == "active":
			return fmt.Errorf("the drain of node %d has been undone", id)
		case node.Replicas == 0 && !node.Etcd && node.State != "draining":
			return nil
		}
		total = max(total, node.Replicas)
		note := fmt.Sprintf("%d replicas left, %d moving", node.Replicas, node.Moving)
		if node.Etcd {
			note += ", and its vote in etcd"
		} else if node.Replicas == 0 {
			note += ", and its vote in the time quorum"
		}
		board.Show(fmt.Sprint("draining node ", id), total-node.Replicas, total, note)
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(drainInterval):
		}
	}
}

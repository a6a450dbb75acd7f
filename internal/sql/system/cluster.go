package system

import (
	"context"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/lease"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/storage/store"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// nodesView asks every node only if the column slow is read. The others need no more than etcd, and are read most when a node hangs.
func (c Cluster) nodesView() *plan.Source {
	view := c.nodesWith(c.slowNodes)
	view.WithoutLast = c.nodesWith(func(*expr.Env) (map[base.NodeID]string, error) { return nil, nil })
	return view
}

func (c Cluster) nodesWith(slowNodes func(*expr.Env) (map[base.NodeID]string, error)) *plan.Source {
	return &plan.Source{
		Name:    "ledgerline.nodes",
		Columns: columns("id int, address text, zone text, live bool, schema_version bigint, lease_expires timestamptz, state text, replicas int, moving int, etcd bool, binary_version int, cluster_version int, slow text"),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			slow, err := slowNodes(env)
			if err != nil {
				return nil, err
			}
			nodes, err := c.Plane.Nodes(env.Context)
			if err != nil {
				return nil, err
			}
			records, err := c.Leases.Records(env.Context)
			if err != nil {
				return nil, err
			}
			newest := map[base.NodeID]lease.Record{}
			for _, record := range records { // in order of version
				newest[record.Node] = record
			}
			onWall := c.wallClock(env)
			statuses, err := c.Placement.NodeStatuses(env.Context)
			if err != nil {
				return nil, err
			}
			voters, timeQuorum := c.Plane.Members(), c.Jobs.Clock.Members()
			for _, node := range nodes {
				version, expires := datum.Null, datum.Null
				if record, ok := newest[node.ID]; ok {
					version, expires = integer(record.Version), onWall(record.End)
				}
				status := statuses[node.ID]
				state := status.State.String()
				// The time quorum follows the embedded etcd's voters later, and depends on a former one until then.
				keepsTime := len(voters) > 0 && slices.Contains(timeQuorum, node.ID)
				// But if etcd has shrunk, to count that one would promise more losses than etcd survives.
				votes := slices.Contains(voters, node.Address) || keepsTime && len(voters) >= len(timeQuorum)
				if status.Drained() && !votes && !keepsTime {
					state = "drained"
				}
				rows = append(rows, row{
					integer(node.ID), text(node.Address), text(node.Zone), datum.NewBool(node.Live), version, expires,
					text(state), integer(status.Replicas), integer(status.Moving), datum.NewBool(votes),
					integer(int(node.Version)), integer(int(c.Plane.Version())), orNull(slow[node.ID], text),
				})
			}
			return rows, nil
		},
	}
}

// nodeFunctions returns the functions that change a node's state.
func (c Cluster) nodeFunctions() []*expr.Func {
	declare := func(name string, do func(context.Context, base.NodeID) error) *expr.Func {
		return volatileFunction("ledgerline."+name, datum.Bool, func(env *expr.Env, args expr.Args) (datum.Datum, error) {
			return datum.NewBool(true), do(env.Context, base.NodeID(args.At(0).Int()))
		}, datum.Int4)
	}
	return []*expr.Func{
		declare("drain_node", c.Placement.Drain), declare("undrain_node", c.Placement.Undrain), declare("remove_node", c.Placement.Remove),
	}
}

// shardReportTimeout is how long a view waits for a shard's leader. People look at
// these views when something is down, so a silent shard must not hide the others.
const shardReportTimeout = 3 * time.Second

// reports returns the live shards, and each one's report, or nil for one that gave none.
func (c Cluster) reports(ctx context.Context, indexes ...base.IndexID) ([]base.ShardID, []*shard.Report, error) {
	limited, cancel := context.WithTimeout(ctx, shardReportTimeout)
	defer cancel()
	shards, reports := c.Txns.StatusesByShard(limited, indexes...)
	return shards, reports, context.Cause(ctx)
}

func (c Cluster) shardsView() *plan.Source {
	return &plan.Source{
		Name:    "ledgerline.shards",
		Columns: columns("id int, leader int, replicas int[], bytes bigint"),
		Rows: func(env *expr.Env, _ row) (rows []row, err error) {
			shards, reports, err := c.reports(env.Context, store.GateIndex) // any index, to get sizes
			for i, report := range reports {
				id := shards[i]
				if report == nil {
					rows = append(rows, row{integer(id), datum.Null, nodeList(c.Placement.Replicas(id)), datum.Null})
				} else {
					rows = append(rows, row{integer(id), integer(report.Node), nodeList(report.Replicas), integer(report.Bytes)})
				}
			}
			return rows, err
		},
	}
}

func nodeList(nodes []base.NodeID) datum.Datum {
	var ids []datum.Datum
	for _, node := range slices.Sorted(slices.Values(nodes)) {
		ids = append(ids, integer(node))
	}
	return datum.NewArray(ids)
}

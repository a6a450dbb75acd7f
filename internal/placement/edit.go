package placement

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// editsPerCommit keeps a transaction below etcd's default limit of 128 operations.
const editsPerCommit = 100

var errRaced = errors.New("the shard map changed meanwhile")

func setShard(shard int, nodes set) clientv3.Op {
	return clientv3.OpPut(fmt.Sprint(shardPrefix, shard), string(wire.Marshal(&nodes)))
}

// commit makes edits that were worked out from v, and returns the new map. It
// fails, perhaps after making some, if another node edits the map meanwhile.
func (v *view) commit(ctx context.Context, plane *control.Plane, edits []clientv3.Op) (*view, error) {
	revision := v.revision
	for some := range slices.Chunk(edits, editsPerCommit) {
		unchanged := clientv3.Compare(clientv3.ModRevision(prefix), "<", revision+1).WithPrefix()
		response, err := plane.Txn(ctx).If(unchanged).Then(some...).Commit()
		if err != nil {
			return nil, err
		}
		if !response.Succeeded {
			return nil, errRaced
		}
		revision = response.Header.Revision
	}
	return load(ctx, plane)
}

// takeShare adds a node to every shard that is short of copies, and has it lead
// its part of them.
func (v *view) takeShare(node transport.NodeID) (edits []clientv3.Op) {
	for shard, nodes := range v.shards {
		if len(nodes) >= copies || slices.Contains(nodes, node) || v.removed[node] {
			continue
		}
		at := len(nodes)
		if shard%(len(nodes)+1) == len(nodes) {
			at = 0
		}
		edits = append(edits, setShard(shard, slices.Insert(slices.Clone(nodes), at, node)))
	}
	return edits
}

// Remove declares that a dead node will never return. Its replicas are rebuilt
// on live nodes, and replicas that restarted stop waiting to hear from it.
func (m *Map) Remove(ctx context.Context, node transport.NodeID) error {
	nodes, err := m.plane.Nodes(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(nodes, func(n control.Node) bool { return n.ID == node })
	if i < 0 {
		return pgerr.New(pgerr.UndefinedObject, "there is no node %d", node)
	}
	if nodes[i].Live {
		return pgerr.New(pgerr.ObjectInUse, "node %d is live", node).WithHint("Stop it first.")
	}
	for {
		v, err := load(ctx, m.plane)
		if err != nil {
			return err
		}
		edits, err := v.remove(node, nodes)
		if err != nil {
			return err
		}
		if _, err = v.commit(ctx, m.plane, edits); !errors.Is(err, errRaced) {
			return err
		}
	}
}

// remove gives a node's replicas to the live ones among all the nodes.
func (v *view) remove(node transport.NodeID, all []control.Node) ([]clientv3.Op, error) {
	load := map[transport.NodeID]int{}
	for _, id := range slices.Concat(v.shards...) {
		load[id]++
	}
	edits := []clientv3.Op{clientv3.OpPut(fmt.Sprint(removedPrefix, node), "")}
	for shard, nodes := range v.shards {
		rest := slices.DeleteFunc(slices.Clone(nodes), func(id transport.NodeID) bool { return id == node })
		if len(rest) == len(nodes) {
			continue
		}
		if len(rest) <= len(nodes)/2 {
			return nil, pgerr.New(pgerr.NotInPrerequisiteState, "shard %d has no majority without node %d", shard, node)
		}
		candidates := slices.DeleteFunc(slices.Clone(all), func(n control.Node) bool {
			return !slices.Contains(rest, n.ID) && (!n.Live || v.removed[n.ID])
		})
		edits = append(edits, setShard(shard, rest.fill(candidates, load)))
	}
	return edits, nil
}

package lease

import (
	"context"
	"fmt"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

// A lease is the key leases/VERSION/NODE/PROCESS/END.
//
// The version comes first, so that the leases on old versions are one range.
// The end is in the key, so that a renewal which etcd applies late adds a lease
// and cannot shorten a newer one. And a process has keys of its own: it cannot
// know that its predecessor is dead and not just paused, so it leaves that
// one's leases to expire. A commit's own lease (HoldFor) has another number in
// place of PROCESS, so that it is released apart from the node's.
const (
	prefix    = "leases/"
	keyFormat = prefix + "%016x/%d/%016x/%016x"
)

// PlaceholderVersion is the version in the record of a node that keeps failing to get a
// lease (see placePlaceholder). It is below every real version.
const PlaceholderVersion = 0

func versionPrefix(version uint64) string { return fmt.Sprintf("%s%016x/", prefix, version) }

func (h *Holder) key(g *grant, end base.Timestamp) string {
	return fmt.Sprintf(keyFormat, g.schema.Version, h.plane.Self(), h.process+g.serial, int64(end))
}

// record writes a lease, in place of this process's shorter ones on that version, and of those
// that it has released. It reports false if the version is no longer current.
func (h *Holder) record(ctx context.Context, g *grant, r Record) (bool, error) {
	key := h.key(g, r.End)
	ops := []clientv3.Op{
		clientv3.OpDelete(h.key(g, 0), clientv3.WithRange(key)),
		clientv3.OpPut(key, strconv.FormatInt(int64(r.OldestSnapshot), 10)),
		clientv3.OpPut(h.tenureKey(), ""),
		clientv3.OpGet(h.tenureKey()),
	}
	released := h.ledger.unerased(r.Version)
	for _, old := range released {
		ops = append(ops, h.erasure(old))
	}
	reply, err := h.plane.IdempotentTxn(ctx).If(catalog.IsCurrent(r.Version)).Then(ops...).Commit()
	if err != nil || !reply.Succeeded {
		return false, err
	}
	h.ledger.noteErased(released...)
	raise(&h.tenure, reply.Responses[3].GetResponseRange().Kvs[0].CreateRevision)
	return true, nil
}

// erase removes this process's leases on a version.
func (h *Holder) erase(ctx context.Context, g *grant) error {
	_, err := h.plane.IdempotentTxn(ctx).Then(h.erasure(g)).Commit()
	return err
}

func (h *Holder) erasure(g *grant) clientv3.Op {
	return clientv3.OpDelete(h.key(g, 0), clientv3.WithRange(h.key(g, 1<<63-1)))
}

func parseRecord(key, value []byte) (r Record, err error) {
	if _, err = fmt.Sscanf(string(key), keyFormat, &r.Version, &r.Node, &r.process, &r.End); err == nil {
		_, err = fmt.Sscan(string(value), &r.OldestSnapshot)
	}
	if err != nil {
		return r, fmt.Errorf("decoding %s: %w", key, err)
	}
	return r, nil
}

package control

import (
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control/etcdclient"
)

// An Update brings a watcher up to a revision.
type Update struct {
	Reset    bool // Changes is the whole state, and replaces what was known
	Revision int64
	Changes  []Change // in order
}

// A Change is a key's new value, or its deletion.
type Change struct {
	Key      string
	Value    []byte
	Revision int64
	Version  int64 // how often the key has been written since it was made
	Created  int64 // the revision that made the key
	Deleted  bool
}

// Watch calls apply with everything under a prefix and then with each change,
// until ctx ends. It survives any failure of etcd. If it falls behind the
// history that etcd keeps, it starts again with a Reset.
func (p *Plane) Watch(ctx context.Context, prefix string, apply func(Update)) {
	var revision int64 // that apply has seen; 0 if it needs a Reset
	for {
		if revision == 0 {
			revision = p.load(ctx, prefix, apply)
		}
		if revision != 0 {
			revision = p.follow(ctx, prefix, revision, apply)
		}
		if !async.Sleep(ctx, Jitter(p.ScaleInterval(retryInterval))) {
			return
		}
	}
}

// Signal calls wake whenever something under a prefix may have changed, until ctx ends. The first call comes once it
// would notice any further change. It is for short waits: if anything at all is written between Watch's
// read and its stream, etcd serves that stream only at its next catch-up, up to 100 ms later.
func (p *Plane) Signal(ctx context.Context, prefix string, wake func()) {
	for {
		p.follow(ctx, prefix, fromNow, func(Update) { wake() })
		if !async.Sleep(ctx, Jitter(p.ScaleInterval(retryInterval))) {
			return
		}
	}
}

// fromNow has follow begin at its member's present revision, with an empty Update.
const fromNow = -1

// load applies the whole state, and returns its revision, or 0 on failure.
func (p *Plane) load(ctx context.Context, prefix string, apply func(Update)) int64 {
	reply, err := p.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return 0
	}
	update := Update{Reset: true, Revision: reply.Header.Revision}
	for _, kv := range reply.Kvs {
		update.Changes = append(update.Changes, Change{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision, Version: kv.Version, Created: kv.CreateRevision})
	}
	apply(update)
	return update.Revision
}

// follow applies the changes after a revision until the stream breaks. It
// returns the revision to go on from, or 0 if etcd no longer has it.
func (p *Plane) follow(ctx context.Context, prefix string, revision int64, apply func(Update)) int64 {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(p.client).Watch(ctx)
	if err != nil {
		return revision
	}
	from := keyPrefix + prefix
	create := &pb.WatchCreateRequest{Key: []byte(from), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(from)), StartRevision: revision + 1}
	if stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}) != nil {
		return revision
	}
	for {
		reply, err := stream.Recv()
		if err != nil {
			return revision
		}
		if reply.Canceled {
			return 0
		}
		var changes []Change
		for _, event := range reply.Events {
			kv := event.Kv
			if event.Type == mvccpb.PUT && etcdclient.StripChecksum(kv) != nil {
				return 0
			}
			revision = kv.ModRevision
			changes = append(changes, Change{Key: strings.TrimPrefix(string(kv.Key), keyPrefix), Value: kv.Value,
				Revision: revision, Version: kv.Version, Created: kv.CreateRevision, Deleted: event.Type == mvccpb.DELETE})
		}
		if len(changes) > 0 || revision == fromNow {
			apply(Update{Revision: revision, Changes: changes})
		}
	}
}

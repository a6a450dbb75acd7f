package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/cluster/control/peerhttp"
)

// etcd that starts without a log asks the members in turn for its IDs and their versions, and waits many
// seconds for one that is paused. So a voter that rejoins while a member is silent is given an empty log
// with those IDs, which its discovery has found. It then knows no peer until the leader has sent it the log.

// rejoin starts a voter with an empty disk, in a cluster that has a leader.
func (m *Member) rejoin(heard discovery) (s *server, err error) {
	r := heard.newest.Membership
	own, _ := r.find(m.Address)
	if own.ID == 0 || len(heard.silentAmong(addresses(r.Members))) == 0 {
		return m.startEmpty(r, rejoin)
	}
	if err := m.discardDisk(); err != nil {
		return nil, err
	}
	m.readDisk()
	if err = createLog(m.Dir, heard.newest.Cluster, own.ID); err == nil {
		s, err = m.startServer(r, rejoin)
	}
	if err != nil {
		m.readDisk()
	}
	return s, err
}

// createLog writes a log without entries. After a crash that counts as an empty disk.
func createLog(dir string, cluster, member uint64) error {
	metadata, err := proto.Marshal(&pb.Metadata{ClusterID: &cluster, NodeID: &member})
	if err != nil {
		return err
	}
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), metadata)
	if err != nil {
		return err
	}
	return errors.Join(log.Sync(), log.Close())
}

// stopIfRemoved stops a member that is removed before it has caught up and votes. etcd finds that out only from
// a peer that it knows, and not from a sole voter, which drops its requests.
func (m *Member) stopIfRemoved(ctx context.Context, s *server) {
	path := fmt.Sprint(removedPath, "?member=", uint64(s.etcd.MemberID()))
	for sleep(ctx, idleInterval) && !s.isStopping() && (!s.caughtUp.Load() || s.isLearner()) {
		others := slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses(s.membership.Members), m.DiscoveredMembers()))))
		if slices.Contains(peerhttp.Gather[bool](ctx, m.Dial, others, path, statusTimeout), true) {
			s.etcd.HardStop()
			return
		}
	}
}

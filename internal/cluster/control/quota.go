package control

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/member"
)

// CheckQuota returns an error if etcd holds more than the quota for control data. Code that adds
// control data at a user's request calls it first. Work that is under way or that removes data does
// not, so such work can always finish.
//
// An operator's etcd refuses all writes at its own quota. If it reports one, the limit is half of
// it.
func (p *Plane) CheckQuota(ctx context.Context) error {
	status, err := pb.NewMaintenanceClient(p.client).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	quota := member.Quota()
	if p.member == nil && status.DbSizeQuota > 0 {
		quota = status.DbSizeQuota / 2
	}
	if status.DbSizeInUse <= quota {
		return nil
	}
	return pgerr.New(pgerr.ProgramLimitExceeded, "the control data has filled its quota of %d bytes", quota).
		WithDetail("etcd holds %d bytes.", status.DbSizeInUse).
		WithHint("Drop tables or indexes, or end old transactions, which keep the records of dropped ones.")
}

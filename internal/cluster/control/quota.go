package control

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/member"
	"ledgerline/internal/net/dial"
)

const (
	quotaMetric = "etcd_server_quota_backend_bytes"
	// quotaLifetime is how long a reading of that metric is used. The quota changes only when a member restarts.
	quotaLifetime = time.Minute
	// metricsTimeout bounds the wait for one member's metrics.
	metricsTimeout = 2 * time.Second
)

// CheckQuota returns an error if etcd holds more than the quota for control data. Code that adds
// control data at a user's request calls it first. Work that is under way or that removes data does
// not, so such work can always finish.
//
// An operator's etcd refuses all writes at its own quota. If that is known, the limit is half of it.
func (p *Plane) CheckQuota(ctx context.Context) error {
	status, err := pb.NewMaintenanceClient(p.client).Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	quota := member.Quota()
	if p.member == nil && status.DbSizeQuota > 0 {
		quota = status.DbSizeQuota / 2
	} else if p.member == nil {
		quota = cmp.Or(p.quotaGauge.read(ctx)/2, quota)
	}
	if status.DbSizeInUse <= quota {
		return nil
	}
	return pgerr.New(pgerr.ProgramLimitExceeded, "the control data has filled its quota of %d bytes", quota).
		WithDetail("etcd holds %d bytes.", status.DbSizeInUse).
		WithHint("Drop tables or indexes, or end old transactions, which keep the records of dropped ones.")
}

// A quotaGauge reads the quota of an operator's etcd from its metrics. Before version 3.6 nothing else shows it.
type quotaGauge struct {
	members []string
	dial    dial.Func // nil without TLS

	mu     sync.Mutex
	bytes  int64
	readAt time.Time
}

// read returns the quota of the first member that shows one, or 0 if none ever has.
func (g *quotaGauge) read(ctx context.Context) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.readAt) < quotaLifetime {
		return g.bytes
	}
	for _, address := range g.members {
		if bytes := g.readAtMember(ctx, address); bytes > 0 {
			g.bytes = bytes
			break
		}
	}
	if ctx.Err() != nil {
		return g.bytes
	}
	if g.bytes == 0 && g.readAt.IsZero() {
		slog.Warn("etcd does not show its quota; see that it is large enough", "least", 2*member.Quota())
	}
	g.readAt = time.Now()
	return g.bytes
}

func (g *quotaGauge) readAtMember(ctx context.Context, address string) int64 {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	transport := &http.Transport{DisableKeepAlives: true, Protocols: new(http.Protocols),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return g.dial.Dial(ctx, address) }}
	transport.Protocols.SetHTTP1(g.dial == nil)
	transport.Protocols.SetUnencryptedHTTP2(g.dial != nil) // the dialer does the TLS, and agrees on HTTP/2
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return 0
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(response.Body)
	for _, metric := range families[quotaMetric].GetMetric() {
		return int64(metric.GetGauge().GetValue())
	}
	return 0
}

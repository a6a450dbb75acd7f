package control_test

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/cluster/control/etcdclient"
)

func TestAWriteOverALimitIsRefusedAndOneAtItIsStored(t *testing.T) {
	t.Parallel()
	p := controltest.Start(t).Join(control.Config{})
	puts := func(count, bytes int) (ops []clientv3.Op) {
		for i := range count {
			ops = append(ops, clientv3.OpPut(fmt.Sprint("test/", i), strings.Repeat("x", bytes)))
		}
		return ops
	}
	nested := func(ops []clientv3.Op) []clientv3.Op { return []clientv3.Op{clientv3.OpTxn(nil, ops, nil)} }
	for name, c := range map[string]struct{ over, at []clientv3.Op }{
		"value":             {puts(1, etcdclient.MaxValueBytes+1), puts(1, etcdclient.MaxValueBytes)},
		"nested value":      {nested(puts(1, etcdclient.MaxValueBytes+1)), nested(puts(1, etcdclient.MaxValueBytes))},
		"request":           {puts(2, etcdclient.MaxRequestBytes/2), puts(2, etcdclient.MaxRequestBytes/2-50)},
		"operations":        {puts(etcdclient.MaxTxnOps+1, 1), puts(etcdclient.MaxTxnOps, 1)},
		"nested operations": {nested(puts(etcdclient.MaxTxnOps, 1)), nested(puts(etcdclient.MaxTxnOps-1, 1))},
	} {
		must(p.Delete(t.Context(), "test/", clientv3.WithPrefix()))
		_, err := p.Txn(t.Context()).Then(c.over...).Commit()
		stored := must(p.Get(t.Context(), "test/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
		if !pgerr.Is(err, pgerr.ProgramLimitExceeded) || stored > 0 {
			t.Errorf("%s, over the limit: %d keys stored, error %v", name, stored, err)
		}
		if _, err := p.Txn(t.Context()).Then(c.at...).Commit(); err != nil {
			t.Errorf("%s, at the limit: %v", name, err)
		}
	}
}

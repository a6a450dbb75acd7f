package control

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"ledgerline/internal/net/dial"
)

func TestTheQuotaOfAnOlderEtcdComesFromItsMetrics(t *testing.T) {
	serve := func(metrics string) string {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, metrics) }))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	members := []string{serve(""), serve("# TYPE " + quotaMetric + " gauge\n" + quotaMetric + " 1.6777216e+07\n")}
	for name, via := range map[string]dial.Func{"HTTP/1": nil, "HTTP/2": dial.Func(nil).Dial} {
		if got := (&quotaGauge{members: members, dial: via}).read(t.Context()); got != 16<<20 {
			t.Errorf("%s: got %d", name, got)
		}
	}
}

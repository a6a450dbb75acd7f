//go:build !simulation

package promauto

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestOnlyEtcdsUnusedSeriesAreLeftOut(t *testing.T) {
	for name, wantsUnused := range map[string]bool{"grpc_calls_total": false, "ledgerline_calls_total": true} {
		calls := NewCounterVec(prometheus.CounterOpts{Name: name}, []string{"code"})
		defer prometheus.Unregister(calls)
		calls.WithLabelValues("used").Inc()
		calls.WithLabelValues("unused")
		reply := httptest.NewRecorder()
		Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		text := reply.Body.String()
		if !strings.Contains(text, name+`{code="used"} 1`) || strings.Contains(text, name+`{code="unused"} 0`) != wantsUnused {
			t.Errorf("%s: %s", name, text)
		}
	}
}

package security

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestANodeWithoutCertificates(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	t.Run("web pages", func(t *testing.T) { webPages(t, n) })
	t.Run("files", func(t *testing.T) { privateFiles(t, n) })
}

// webPages sends the headers that a browser sends for each kind of page.
func webPages(t *testing.T, n *testcluster.Node) {
	const (
		monitors  = "GET /ready,GET /metrics,"
		page      = "GET /,"
		console   = "GET /status,GET /static/console.js,GET /api/views/jobs,POST /api/jobs/99/cancel,"
		operators = "GET /pid,GET /debug/pprof/,GET /debug/store,"
		nodes     = "GET /etcd/status,POST /etcd/transfer-leadership,POST /raft,GET /members,GET /identity,GET /health,GET /latency,"
		all       = monitors + page + console + operators + nodes
		browser   = "Mozilla/5.0"
	)
	type headers = map[string]string
	for name, c := range map[string]struct {
		headers headers
		served  string
	}{
		"a program":                    {nil, all},
		"a program behind a tunnel":    {headers{"Host": "localhost:1"}, all},
		"a load balancer":              {headers{"Host": "db.example"}, monitors},
		"a rebound page":               {headers{"Host": "rebound.example:5433", "Origin": "http://rebound.example:5433"}, monitors},
		"another site":                 {headers{"Sec-Fetch-Site": "cross-site"}, page},
		"another port":                 {headers{"Sec-Fetch-Site": "same-site"}, page},
		"another site, by its origin":  {headers{"Origin": "http://page.example"}, page},
		"a sandboxed frame":            {headers{"Origin": "null"}, page},
		"another site, by its referer": {headers{"Referer": "http://page.example/"}, page},
		"an image with no referer":     {headers{"User-Agent": browser}, monitors + page + console},
		"the console":                  {headers{"User-Agent": browser, "Sec-Fetch-Site": "same-origin"}, monitors + page + console + operators},
		"the console beyond loopback":  {headers{"User-Agent": browser, "Referer": n.HTTP + "/"}, monitors + page + console + operators},
	} {
		for line := range strings.SplitSeq(strings.TrimSuffix(all, ","), ",") {
			method, path, _ := strings.Cut(line, " ")
			request := must(http.NewRequest(method, n.HTTP+path, nil))
			for key, value := range c.headers {
				request.Header.Set(key, value)
			}
			request.Host = c.headers["Host"]
			response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
			refused := false // etcd hangs up on what it does not understand
			if err == nil {
				response.Body.Close()
				refused = response.StatusCode == http.StatusForbidden
			}
			if refused == strings.Contains(c.served, line+",") {
				t.Errorf("%s from %s: refused is %v", line, name, refused)
			}
		}
	}
	// Its handler keeps a line in memory for each word of a body of any length.
	if _, err := n.Request(http.MethodPost, "/debug/pprof/symbol", testcluster.WaitTimeout); err == nil {
		t.Error("the node serves /debug/pprof/symbol")
	}
}

func privateFiles(t *testing.T, n *testcluster.Node) {
	n.Stop()
	must(0, os.Chmod(n.Dir, 0o755))
	n.Restart()
	n.Stop()
	must(0, filepath.Walk(n.Dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		return err
	}))
}

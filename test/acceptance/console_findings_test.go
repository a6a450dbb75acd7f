//go:build acceptance

package acceptance

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestTheConsoleNamesACauseAndKeepsAnOldFailure(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Secure: true})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i / 2 FROM generate_series(1, 3000) i")
	conn.Fails(pgerr.UniqueViolation, "CREATE UNIQUE INDEX by_n ON t (n)")
	for i := range 9 {
		conn.Do(fmt.Sprintf("CREATE TABLE later%d (id int PRIMARY KEY)", i))
	}
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 12 {
		conn := c.Node(1).Connect()
		writers.Go(func() {
			for ctx.Err() == nil { // a failure only leaves the row cooler
				_ = conn.Try("SELECT n FROM t WHERE id = 7 FOR UPDATE; SELECT pg_sleep(0.1)")
			}
		})
	}

	b := openConsole(t, c, c.Node(1))
	b.shows("#findings", "hot keythe key (id)=(7) of t is hot")
	b.shows("#vitals tbody", "%")
	b.shows("#jobs summary", "the list is cut")
	b.fits()
	b.photograph("findings")

	// No cluster gives these on demand: more rows than were estimated, and two long labels at the chart's right edge.
	b.run(chromedp.Evaluate[chromedp.Void](`void Promise.all([import(location.origin + '/static/change.js'), import(location.origin + '/static/chart.js')]).then(([change, chart]) => {
		window.overrun = change.changeCard({id: 1, status: 'running', pace: 'auto', rows_done: 120, rows_total: 100}, [], []).textContent;
		const marks = [{from: 60, to: 61, label: 'short'}, {from: 99, to: 100, label: 'long'.repeat(20)}];
		window.labels = chart.latencyChart({points: [], marks, now: 100, span: 100, width: 1000}).querySelectorAll('.mark text').length;
	})`))
	b.holds("!!window.overrun?.includes('100%120 of 120 rows') && window.labels === 1")
}

func TestTheConsoleMarksASlowNodeAndShowsWhatAnIndexChanged(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Secure: true, Faults: []string{"replica.long-election-timeout"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i FROM generate_series(1, 1000) i")
	const query = "SELECT pg_sleep($1) FROM t WHERE n = $2"
	conn.Rows(query, 1.0, 7)
	conn.Do("CREATE INDEX by_n ON t (n)")
	conn.Rows(query, 0.0, 7)

	b := openConsole(t, c, c.Node(1))
	c.Node(1).SetFault("cut-link/3", true)
	b.shows("#nodes", "slow: cut link")
	b.shows("nav", "Degraded")
	c.Node(1).SetFault("cut-link/3", false)

	testcluster.Eventually(t, "the mark of a node that stops in bursts", func() error {
		c.Node(2).Pause()
		time.Sleep(2 * time.Second)
		c.Node(2).Resume()
		if text := evaluate[string](b, "document.querySelector('#vitals').textContent"); !regexp.MustCompile("2 (silent|stalling) node").MatchString(text) {
			return fmt.Errorf("the page says: %s", text)
		}
		return nil
	})

	// The answers of 400 nodes are made from those of three.
	b.do(`const send = fetch, edits = {
			vitals: ([row]) => Array.from({length: 400}, (_, i) => ({...row, node: i + 1, suspected: i == 316 ? 'slow disk' : null})),
			latency: chart => ({...chart, sampled: 16, live: 400})};
		window.fetch = async (url, options) => {
			const response = await send(url, options), edit = edits[new URL(url).pathname.split('/').pop()];
			return edit && response.ok ? Response.json(edit(await response.json())) : response;
		}`)
	b.shows("#latency", "on 16 of 400 nodes")
	b.shows("#vitals", "the slowest 10 of 400")
	b.shows("#vitals tbody tr:first-child", "317 slow disk")

	b.run(chromedp.Click(chromedp.CSS(`nav a[href="#/statements"]`)))
	b.shows("#statements h2", "of the nodes that answer")
	b.holds(`/^was [\d.]+ (s|ms)$/.test(document.querySelector('#statements [title="with by_n"] + [title="with no index"]')?.textContent)`)
	b.fits()
	b.photograph("before-and-after")
}

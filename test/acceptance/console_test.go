//go:build acceptance

package acceptance

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

var screenshots = flag.String("screenshots", "", "write pictures of the console to this `directory`")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func need(t *testing.T, tools ...string) {
	t.Helper()
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			t.Fatalf("this test needs %s: %v", tool, err)
		}
	}
}

// A browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// openConsole logs in with a password, from a browser that trusts the cluster's authority.
func openConsole(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) browser {
	need(t, "chromium", "certutil")
	home := must(os.MkdirTemp("", "browser")) // the browser may outlast the test by a moment, and write here
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	trusted := filepath.Join(home, ".pki", "nssdb")
	must(0, os.MkdirAll(trusted, 0o700))
	succeeds(t, "certutil", "-d", "sql:"+trusted, "-N", "--empty-password")
	succeeds(t, "certutil", "-d", "sql:"+trusted, "-A", "-t", "C,,", "-n", "cluster", "-i", filepath.Join(string(c.Certs()), "ca.crt"))
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox,
		chromedp.Env("HOME="+home), chromedp.WindowSize(1280, 900), chromedp.WSURLReadTimeout(testcluster.WaitTimeout))
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	b, login := browser{t, ctx}, must(pgx.ParseConfig(n.DSN))
	b.run(chromedp.Navigate("https://" + url.UserPassword(login.User, login.Password).String() + "@" + n.Address()))
	b.run(chromedp.Evaluate[chromedp.Void](`window.failures = []; window.confirm = () => true;
		for (const kind of ['error', 'unhandledrejection', 'securitypolicyviolation']) addEventListener(kind, e => failures.push(e.message ?? String(e.reason ?? kind)))`))
	return b
}

func (b browser) run(action chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, action); err != nil {
		b.t.Fatal(err)
	}
}

func evaluate[T any](b browser, script string) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	if err != nil {
		b.t.Fatalf("%s: %v", script, err)
	}
	return value
}

// shows waits until the elements that a selector finds have a phrase in their text.
func (b browser) shows(selector, phrase string) {
	b.t.Helper()
	b.holds(fmt.Sprintf("[...document.querySelectorAll(%q)].some(e => e.textContent.includes(%q))", selector, phrase))
}

func (b browser) holds(condition string) {
	b.t.Helper()
	testcluster.Eventually(b.t, condition, func() error {
		if failures := evaluate[[]string](b, "failures"); len(failures) > 0 {
			b.t.Fatalf("the page has failed: %v", failures)
		}
		if !evaluate[bool](b, condition) {
			return fmt.Errorf("the page says:\n%s", evaluate[string](b, "document.body.innerText"))
		}
		return nil
	})
}

func (b browser) click(action string) {
	b.t.Helper()
	selector := fmt.Sprintf("[data-action=%s]", action)
	b.shows(selector, "")
	b.run(chromedp.Click(chromedp.CSS(selector)))
	b.do("dispatchEvent(new PointerEvent('pointermove'))") // away, or a card that comes under the pointer would void the next click
}

func (b browser) do(script string) {
	b.t.Helper()
	b.run(chromedp.Evaluate[chromedp.Void]("{" + script + "}; undefined"))
}

// press sends an element the last of so many clicks in a row, long after the page has last moved. With 0 it is the keyboard's.
func (b browser) press(element string, clicks int) {
	b.t.Helper()
	b.holds(fmt.Sprintf("!!%s?.dispatchEvent(Object.defineProperty(new MouseEvent('click', {bubbles: true, detail: %d}), 'timeStamp', {value: Infinity}))", element, clicks))
}

// fits checks that no column is cut off.
func (b browser) fits() {
	b.t.Helper()
	b.holds("[...document.querySelectorAll('html, .scroll')].every(e => e.scrollWidth <= e.clientWidth)")
}

func (b browser) showsNoFigures() {
	b.t.Helper()
	b.holds("!document.querySelector('table, .cells, .change') && [...document.querySelectorAll('.tile b')].every(b => b.textContent == '–')")
}

func (b browser) photograph(name string) {
	if *screenshots != "" {
		picture := must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))
		must(0, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
}

func TestTheConsoleShowsAndSteersABuild(t *testing.T) {
	t.Parallel()
	const shards = 800
	c := testcluster.Start(t, testcluster.Options{Shards: shards, Secure: true})
	conn := c.Node(1).Connect()
	conn.Do(`CREATE TABLE orders (id int PRIMARY KEY, buyer int); CREATE TABLE "<img src=x onerror=failures.push('script')>" (id int PRIMARY KEY)`)
	conn.Do("INSERT INTO orders SELECT n, n % 100 FROM generate_series(1, 5000) AS n")
	conn.Do("SET ledgerline.detach = on")
	b := openConsole(t, c, c.Node(2))
	b.shows("nav", "Healthy")
	b.shows("#indexes", "<img src=x")
	b.holds(fmt.Sprint("document.querySelectorAll('#shards .cells i.whole').length == ", shards))

	// The build cannot end while no node may scan.
	scans := c.Points("backfill.scan")
	scans.Hold()
	job := conn.Text("CREATE INDEX by_buyer ON orders (buyer)")
	is := func(column, want string) {
		t.Helper()
		testcluster.Eventually(t, column+" to be "+want, func() error {
			if got := conn.Text("SELECT " + column + " FROM ledgerline.jobs WHERE id = " + job); got != want {
				return fmt.Errorf("it is %s", got)
			}
			return nil
		})
	}
	b.holds(fmt.Sprint("document.querySelectorAll('.change .cells i').length == ", shards))
	scans.AwaitHeld()
	b.shows(".ladder .present", conn.Text("SELECT index_state FROM ledgerline.jobs WHERE id = "+job))
	testcluster.Eventually(t, "the page to show the version of node 3", func() error { // which may yet adopt the build's
		want := "Node 3v" + conn.Text("SELECT schema_version FROM ledgerline.nodes WHERE id = 3")
		if got := evaluate[string](b, "document.querySelector('.versions')?.textContent ?? ''"); !strings.Contains(got, want) {
			return fmt.Errorf("it has %q, and not %q", got, want)
		}
		return nil
	})
	b.shows(".chart .mark", "Building by_buyer")
	conn.Do("SELECT * FROM orders WHERE id = 1")
	b.holds("!!document.querySelector('.series.reads').getAttribute('d')") // the statement ran on another node
	b.click("pause")
	is("status", "paused")
	b.click("full")
	is("pace", "full")
	b.shows(".change [aria-pressed=true]", "Full speed")
	b.photograph("paused")
	b.click("resume")
	is("status", "running")
	b.click("cancel")
	scans.Release()
	is("status", "cancelled")
	b.shows("#jobs", "cancelled")

	c.Node(3).Kill()
	b.shows("#nodes", "down")
	b.shows("nav", "Degraded")
	b.photograph("degraded")
	c.Node(1).Kill()
	b.shows("nav", "Not serving")
	b.showsNoFigures() // the last ones have node 1 as live
	b.shows(".notice", "ledgerline status")
	b.photograph("outage")
}

// The holder, the waiter and the console are on three nodes. There are no elections, which would lose the lock.
func TestTheConsoleShowsAHotRow(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Secure: true, Faults: []string{"replica.long-election-timeout"}})
	conn, holder := c.Node(1).Connect(), c.Node(3).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int); INSERT INTO orders VALUES (7, 7)")
	b := openConsole(t, c, c.Node(2))
	holder.Do("BEGIN; UPDATE orders SET buyer = 0 WHERE id = 7")
	conn.Do("SET lock_timeout = 200")
	for range 20 {
		conn.Fails(pgerr.LockNotAvailable, "UPDATE orders SET buyer = 1 WHERE id = 7")
	}
	b.shows("#hot_keys", "(id)=(7)")
}

func TestTheConsoleRecoversWithItsNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Secure: true})
	b := openConsole(t, c, c.Node(1))
	b.shows("nav", "Healthy")
	c.Node(1).Kill()
	b.shows("nav", "No answer")
	b.showsNoFigures()
	c.Node(1).Restart()
	b.shows("nav", "Healthy")
	b.holds("!document.querySelector('.notice') && !document.body.textContent.includes('Unknown')")
}

func TestAnotherSiteCannotSteerTheConsole(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	for site, want := range map[string]int{"same-origin": http.StatusNotFound, "cross-site": http.StatusForbidden} {
		request := must(http.NewRequest(http.MethodPost, n.HTTP+"/api/jobs/99/cancel", strings.NewReader("")))
		request.Header.Set("Sec-Fetch-Site", site)
		response := must(http.DefaultClient.Do(request))
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("a %s request gets %s", site, response.Status)
		}
	}
}

//go:build acceptance

package acceptance

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/testcluster"
)

func TestAnOperatorsJobsInTheConsole(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Secure: true})
	n := c.Node(1)
	conn := n.Connect()
	conn.Do(`CREATE TABLE orders (id int PRIMARY KEY, buyer int, code text UNIQUE, seller int, cents int, promo int);
		CREATE INDEX by_promo ON orders (promo) WHERE promo > 0;
		CREATE TABLE others (id int PRIMARY KEY, a int)`)
	conn.Do("INSERT INTO orders SELECT n, n % 500, n, n, least(n, 1999) FROM generate_series(1, 2000) AS n; INSERT INTO others VALUES (1, 1)")
	conn.Do("CREATE INDEX by_seller ON orders (seller)")
	conn.Do("CREATE INDEX an_index_whose_name_an_object_relational_mapper_might_have_made ON orders (seller, cents DESC)")
	pretendRead(n, conn, "by_promo", 8*24*time.Hour)
	conn = n.Connect()
	page := openConsole(t, c, n)
	run := func(name string, test func(b browser)) {
		t.Run(name, func(t *testing.T) { test(browser{t, page.ctx}) })
	}

	run("which index can go", func(b browser) {
		row := func(index string) string {
			return fmt.Sprintf("[...document.querySelectorAll('#indexes tr')].find(row => row.cells[0].textContent == %q)?.textContent", index)
		}
		b.holds("/\\(promo\\) WHERE.*unused.*8 days ago/.test(" + row("by_promo") + ")")
		b.holds("/\\(seller\\)redundant with an_index_whose/.test(" + row("by_seller") + ")")
		b.holds("/\\(code\\)unique\\d.*never/.test(" + row("orders_code_key") + ")")
		b.holds("/\\(id\\)primary key\\d/.test(" + row("others_pkey") + ")")
	})

	run("a unique build over duplicates", func(b browser) {
		conn.Fails(pgerr.UniqueViolation, "CREATE UNIQUE INDEX by_cents ON orders (cents)")
		for _, place := range []string{".change", "#jobs"} {
			b.shows(place, "could not create unique index")
			b.holds(fmt.Sprintf("/1999.*1999.*1999.*2000/.test(document.querySelector('%s .duplicates')?.textContent)", place))
		}
		b.holds("!document.querySelector('.ladder')?.textContent.includes('readable')")
		b.holds("(list => !!list && (list.open = true, dispatchEvent(new Event('resize')), list.open))(document.querySelector('#jobs details'))")
		b.fits()
		b.photograph("duplicates")
		b.click("dismiss")
		b.holds("!document.querySelector('.change')")
	})

	run("the slow query and its index", func(b browser) {
		conn.Do("ANALYZE orders")
		conn.Do(`SELECT id AS "<img src=x onerror=failures.push(1)>" FROM orders WHERE buyer = 7`)
		b.run(chromedp.Click(chromedp.CSS(`nav a[href="#/statements"]`)))
		defer b.run(chromedp.Click(chromedp.CSS(`nav a[href="#/overview"]`)))
		b.shows("#statements tr", `(1)>" FROM orders WHERE buyer = $1needsCREATE INDEX orders_buyer_idx ON orders (buyer)`)
		b.shows("#advice", "DROP INDEX by_promoIt is unused: nothing has read it since 20")
		b.holds("!/DROP INDEX orders_|ledgerline.nodes/.test(document.body.textContent)") // the latter is the console's own query
		b.fits()
		b.photograph("statements")
	})

	run("two builds", func(b browser) { steerTwoBuilds(b, n, conn) })

	run("a bulk job and a split", func(b browser) {
		holder := n.Connect()
		holder.Do("BEGIN; SELECT FROM orders WHERE id = 2000 FOR SHARE")
		defer holder.Do("ROLLBACK")
		split := n.Point("change.split")
		split.Hold()
		defer split.Release()
		b.do("window.confirm = question => (window.asked = question, true)")
		steer := func(job, figure string) {
			card := `[data-job="` + job + `"]`
			b.shows(card, figure)
			for _, action := range []string{"pause", "resume", "cancel"} {
				button := fmt.Sprintf("document.querySelector('%s [data-action=%s]')", card, action)
				b.holds("!!" + button)
				b.press(button, 0)
			}
		}
		steer(conn.Text("SELECT ledgerline.run_in_batches('UPDATE orders SET cents = 0 WHERE id % 10 = 0')"), "rows read199rows changed")
		b.holds("asked.includes('199 rows')")
		b.shows("#jobs tr", "The job has changed 199 rows")
		steer(conn.Text("SELECT ledgerline.split_shards(9)"), "of 9 shards")
		split.Release()
		b.shows("#jobs tr", "split_shards(9)cancelled")
	})

	run("a new password", func(b browser) {
		b.shows("nav", "Healthy")
		conn.Do("ALTER USER ledgerline PASSWORD 'another'")
		b.shows("nav", "Logged out")
		b.showsNoFigures()
	})
}

func steerTwoBuilds(b browser, n *testcluster.Node, conn *testcluster.Conn) {
	scan := n.Point("backfill.scan")
	scan.Hold()
	defer scan.Release()
	conn.Do("SET ledgerline.detach = on")
	first, second := conn.Text("CREATE INDEX by_a ON others (a)"), conn.Text("CREATE INDEX by_buyer ON orders (buyer)")
	button := func(job, action string) string {
		script := fmt.Sprintf(`document.querySelector('[data-job="%s"] [data-action=%s]')`, job, action)
		b.holds("!!" + script)
		return script
	}
	// The page's requests pass through here, so that the test can count them, and edit an answer at a moment of its choice.
	b.do(`window.posts = []; window.edits = {}; const send = fetch;
		window.fetch = async (url, options) => {
			if (options.method == 'POST') posts.push(url.split('/jobs/')[1]);
			const response = await send(url, options), edit = edits[url.split('/').pop()];
			return edit && response.ok ? Response.json(edit(await response.json())) : response;
		}`)
	posted := func(want string) {
		b.t.Helper()
		if got := evaluate[string](b, "posts.splice(0).join()"); got != want {
			b.t.Errorf("the page has asked for %q, and should have for %q", got, want)
		}
	}

	// The pointer rests on the first job's Pause. That job leaves the list, and at that very moment comes the click.
	button(second, "pause")
	b.holds(`(pause => {
		if (!pause) return false;
		const {x, y} = pause.getBoundingClientRect(), other = document.querySelector('[data-job="` + second + `"] [data-action=pause]');
		dispatchEvent(new PointerEvent('pointermove', {clientX: x + 5, clientY: y + 5}));
		const click = new MouseEvent('click', {bubbles: true, detail: 1});
		new MutationObserver((_, observer) => {
			if (pause.isConnected) return;
			observer.disconnect();
			other.dispatchEvent(click);
			window.clicked = true;
		}).observe(document.body, {subtree: true, childList: true});
		return !!(edits.jobs = jobs => jobs.filter(job => job.id != ` + first + `));
	})(` + button(first, "pause") + ")")
	b.holds("!!window.clicked") // so the button has not been given to the other job
	posted("")
	b.do("delete edits.jobs; dispatchEvent(new PointerEvent('pointermove'))")

	// The second click of a double one finds Resume.
	b.press(button(second, "pause"), 0)
	b.holds("!document.querySelector('.refusal')")
	b.press(button(second, "resume"), 2)
	posted(second + "/pause")

	b.do("window.confirm = question => (window.asked = question, false)")
	b.press(button(first, "cancel"), 0)
	if question := evaluate[string](b, "asked"); !strings.Contains(question, "by_a") {
		b.t.Errorf("the dialog asks: %s", question)
	}
	posted("")

	b.do("edits.nodes = ([node]) => Array.from({length: 14}, (_, i) => ({...node, id: i + 1, schema_version: i == 8 ? 1 : 2}))")
	b.shows(".versions .newest", "13 nodes")
	b.shows(".versions .behind", "Node 9")
	b.do("delete edits.nodes")

	b.press(button(second, "resume"), 0)
	scan.Release()
	conn.Do("SELECT ledgerline.wait_job($1), ledgerline.wait_job($2)", first, second)
	b.shows(`[data-job="`+second+`"] .ladder .present`, "readable")
	b.shows("#jobs tr", "(buyer)readable")

	// A job has ended, but the page does not know yet. Its refusal is shown, and later goes.
	b.do("edits.jobs = jobs => jobs.map(job => job.id == " + first + " ? {...job, status: 'running'} : job)")
	b.do("new MutationObserver(() => window.refused ||= !!document.querySelector('.refusal')).observe(document.body, {subtree: true, childList: true})")
	b.press(button(first, "pause"), 0)
	b.holds("!!window.refused && !document.querySelector('.refusal')")
}

// readCount is the record of package usage, with one index.
type readCount struct{ index, lastRead int64 }

func (r *readCount) Wire(c *wire.Codec) {
	for _, n := range []uint64{1, uint64(r.index), 1000} {
		wire.Uint(c, &n)
	}
	wire.Int(c, &r.lastRead)
}

// pretendRead restarts a node with the file of counts that it would have left, had it last read an index so long ago.
func pretendRead(n *testcluster.Node, conn *testcluster.Conn, index string, ago time.Duration) {
	record := wire.Marshal(&readCount{conn.Int("SELECT oid::int8 FROM pg_class WHERE relname = $1", index), conn.Int("SELECT ledgerline.snapshot()") - int64(ago)})
	n.Kill()
	must(0, os.WriteFile(filepath.Join(n.Dir, "usage"), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(record)), record...), 0o600))
	n.Restart()
}

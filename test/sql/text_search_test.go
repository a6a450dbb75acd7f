package sql

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/testcluster"
)

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func (g generator) word() string {
	return pick(g, "cat", "cats", "Catalog", "rat", "running", "runs", "the", "a", "of", "fat", "dog", "Über", "ΟΔΟΣ", "x1", "42", "well-known")
}

func (g generator) sentence() string { return g.list(8, pick(g, " ", " ", ", "), g.word) }

// noise makes text that has every kind of the parser's tokens, and many that just miss being one.
func (g generator) noise() string {
	return g.list(12, "", func() string {
		return pick(g, g.word(), g.word(), pick(g, "1", "23", "e", "E5", "com", "ab", "é", "\u0301", "中", "or", " or "),
			pick(g, " ", " ", ".", ".", "-", "-", "/", "@", "_", ":"), pick(g, " ", ".", "-"),
			pick(g, "+", "~", "..", "://", "<", ">", "</", "/>", "&", ";", "#", "&#x", "?", "=", `"`, "'", `\`, "!", "(", ")", "|", "<b>", "<a href=", "<!--", "-->", "<script>", "</script>", "<?x", "<!D"))
	})
}

func (g generator) vector() string {
	position := func() string { return fmt.Sprint(1+g.IntN(12), pick(g, "", "", "A", "b", "C")) }
	return quote(g.list(6, " ", func() string {
		return pick(g, "cat", "cats", "rat", "fat", "dog", "run", "x1") + pick(g, "", ":"+position(), ":"+g.list(4, ",", position), ":"+g.list(4, ",", position))
	})) + "::tsvector"
}

func (g generator) textQuery(depth int) string {
	switch kind := g.IntN(6); {
	case depth == 0 || kind == 0:
		return pick(g, g.word(), pick(g, "cat", "rat", "fat", "ca")) + pick(g, "", "", "", "", ":*", ":A", ":BD", ":*C")
	case kind == 1:
		return "!" + g.textQuery(depth-1)
	case kind == 2:
		return "(" + g.textQuery(depth) + ")"
	}
	return g.textQuery(depth-1) + pick(g, " & ", "&", " | ", "|", " <-> ", " <-> ", "<2>", " <0> ") + g.textQuery(depth-1)
}

func (g generator) searchExpression() string {
	config, query := pick(g, "'english', ", "'english', ", "'simple', "), quote(g.textQuery(3))+"::tsquery"
	syntax := quote(g.list(7, "", func() string {
		return pick(g, "a", "b", "c", " ", " ", ":", ":1", ",2", "0", "*", "'", `\`, "&", "|", "!", "(", ")", "<->", "<", "99999")
	}))
	switch g.IntN(14) {
	case 0, 1, 2:
		return "to_tsvector(" + config + quote(g.noise()) + ")"
	case 3:
		return pick(g, "plainto_tsquery(", "phraseto_tsquery(") + config + quote(pick(g, g.noise(), g.sentence())) + ")"
	case 4:
		return "websearch_to_tsquery(" + config + quote(pick(g, g.noise(), g.list(9, pick(g, " ", ""), func() string { return pick(g, g.word(), g.word(), "or", "-", `"`, " ", "(", ":") }))) + ")"
	case 5:
		return "to_tsquery(" + config + quote(g.textQuery(4)) + ")"
	case 6:
		return pick(g, syntax+"::tsquery", syntax+"::tsvector", query, g.vector())
	case 7, 8:
		return g.vector() + " @@ " + query
	case 9, 10: // the last digit of a logarithm may differ
		// PostgreSQL ranks a word that comes with and without :* as either, by the whim of its sort.
		query = quote(strings.ReplaceAll(g.textQuery(3), "*", "")+pick(g, "", "", " & c:*", " | r:*")) + "::tsquery"
		return fmt.Sprintf("round(%s(%s%s, %s, %d)::float8::numeric, 5)", pick(g, "ts_rank", "ts_rank_cd"), pick(g, "", "'{0.3,-1,0.7,0.9}', "), g.vector(), query, pick(g, 0, g.IntN(64)))
	case 11:
		return pick(g, g.vector()+" || "+g.vector(), "setweight("+g.vector()+pick(g, ", 'a')", ", 'C', '{cat,dog}')"), "strip("+g.vector()+")", "length("+g.vector()+")",
			"ts_delete("+g.vector()+", 'cat')", "array_to_tsvector(tsvector_to_array("+g.vector()+"))", "numnode(!! "+query+")", query+pick(g, " && ", " || ", " <-> ")+quote(g.textQuery(1)),
			"to_tsvector("+config+"jsonb_build_object('cat', "+quote(g.sentence())+", 'n', 1, 'list', ARRAY["+quote(g.word())+", "+quote(g.sentence())+"]))")
	}
	a, b := quote(g.list(2, " ", g.word)), quote(pick(g, g.sentence(), g.sentence(), g.noise()))
	return pick(g, pick(g, "similarity(", "word_similarity(", "strict_word_similarity(")+a+", "+b+")", a+pick(g, " % ", " <% ", " %> ", " <<% ", " %>> ", " <-> ", " <<-> ", " <->> ", " <<<-> ", " <->>> ")+b)
}

// searchDigest is a hash of what PostgreSQL 15 answers to the expressions of the default seed and count.
// Indexes hold such values, so no release may change them.
const searchDigest = 0xe381cb2b5932748e

func TestTextSearchAnswersAsPostgres(t *testing.T) {
	t.Parallel()
	compareExpressions(t, generator.searchExpression, searchDigest)
}

func (g generator) headline() string {
	text := g.list(pick(g, 3, 12, 40), " ", func() string { return pick(g, g.sentence(), g.sentence(), "those elephants wander", g.noise()) })
	options := g.list(4, pick(g, ", ", " ", ","), func() string {
		return pick(g, fmt.Sprintf("MinWords=%d, MaxWords = %d", 1+g.IntN(4), 4+g.IntN(8)), fmt.Sprint("minwords=1 MAXWORDS=", 2+g.IntN(4)), fmt.Sprint("MaxFragments=", g.IntN(5)),
			fmt.Sprint("ShortWord=", g.IntN(6)), pick(g, "StartSel=[", `StopSel="]"" "`, `"FragmentDelimiter"=E'\\'''`, "StartSel=007", "StopSel=''"),
			pick(g, "MaxFragments=50", "MaxFragments=2", "MaxFragments=1", pick(g, "HighlightAll=yes MinWords=2 MaxWords=9", "Size=1", "MinWords=x", "StartSel", "StopSel='")))
	})
	query := pick(g, "to_tsquery("+quote(g.textQuery(g.IntN(4)))+")", quote(g.textQuery(2))+"::tsquery", "websearch_to_tsquery("+quote(pick(g, g.sentence(), g.word()))+")")
	return "ts_headline(" + pick(g, "", "'english', ", "'simple', ") + quote(text) + ", " + query + pick(g, "", ", "+quote(options), ", "+quote(options), ", "+quote(options)) + ")"
}

func TestHeadlinesAreThoseOfPostgres(t *testing.T) {
	t.Parallel()
	compareExpressions(t, generator.headline, 0xe288b600f1711f64)
}

// compareExpressions evaluates random expressions. With -postgres it shows those that differ.
func compareExpressions(t *testing.T, expression func(generator) string, want uint64) {
	evaluator := func(dsn string) func(string) string {
		conn, err := pgconn.Connect(t.Context(), dsn)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Conn().Close() })
		return func(sql string) string {
			result := conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
			if failure, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
				return "error " + failure.Code
			} else if result.Err != nil {
				t.Fatal(result.Err)
			}
			return fmt.Sprintf("%s", result.Rows)
		}
	}
	ours := evaluator(testcluster.Start(t, testcluster.Options{Nodes: 1}).DSNs()[0])
	ours("CREATE EXTENSION pg_trgm")
	var theirs func(string) string
	if *postgres != "" {
		theirs = evaluator(*postgres)
		theirs("CREATE EXTENSION IF NOT EXISTS pg_trgm")
	}
	g, digest := generator{rand.New(rand.NewPCG(*seed, 0))}, fnv.New64a()
	for range 2 * *queries {
		sql := "SELECT " + expression(g)
		got := ours(sql)
		digest.Write([]byte(got))
		if theirs != nil && got != theirs(sql) {
			t.Errorf("%s\n got %s\nwant %s", sql, got, theirs(sql))
		}
	}
	if *seed == 1 && *queries == 1500 && digest.Sum64() != want {
		t.Errorf("the answers have the digest %#x, which is not that of PostgreSQL's: run with -postgres", digest.Sum64())
	}
}

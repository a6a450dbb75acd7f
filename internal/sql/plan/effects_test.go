package plan_test

import "testing"

// A query without effects may run twice. random stands for any volatile function, such as nextval.
func TestAPlanKnowsOfAVolatileCallWhereverItIs(t *testing.T) {
	schema := schemaOf(t, "CREATE TABLE t (id int PRIMARY KEY, v float8)")
	for text, want := range map[string]bool{
		"SELECT v, now() FROM t WHERE id IN (SELECT id + 1 FROM t)":   false,
		"SELECT random() FROM t":                                      true,
		"SELECT v FROM t ORDER BY random()":                           true,
		"SELECT sum(random()) FROM t":                                 true,
		"SELECT sum(random()) OVER () FROM t":                         true,
		"SELECT v FROM t, random()":                                   true,
		"SELECT v FROM t, generate_series(1, random()::int)":          true,
		"SELECT (SELECT (SELECT random())) FROM t":                    true,
		"SELECT v FROM t WHERE EXISTS (SELECT WHERE random() > v)":    true,
		"SELECT v FROM t WHERE id IN (SELECT random()::int FROM t)":   true,
		"WITH r AS (SELECT random()) SELECT (SELECT * FROM r) FROM t": true,
		"SELECT v FROM t UNION SELECT random()":                       true,
		"WITH gone AS (DELETE FROM t RETURNING v) SELECT v FROM gone": true,
	} {
		if p, err := frontEnd(schema, text, nil); err != nil || p.HasEffects != want {
			t.Errorf("%s: want %v: %v", text, want, err)
		}
	}
}

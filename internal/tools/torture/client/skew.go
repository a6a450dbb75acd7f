package client

import (
	"fmt"
	"regexp"
	"time"
)

// This file has the skewed table, whose indexes divide their common values among shards. Only
// the indexes of a large table do that, so this table also gives builds and replica moves a
// real amount of data.

const (
	skewedFiller = 300_000
	// skewedSample of the filler rows are part of an audit's answer.
	skewedSample = 200
	// skewedValues are a and b of filler row n. The conditions of the forms ask for the common ones.
	skewedValues = "CASE WHEN n % 7 = 0 THEN -1 WHEN n % 7 = 1 THEN 3 ELSE 100 + n END, CASE WHEN n % 7 = 2 THEN '' WHEN n % 7 = 3 THEN 'ab' ELSE n::text END"
)

// DividedValue is the name under which audits of a divided value are counted. Those of the
// permanent index are not, since it was built without traffic.
const DividedValue = "divided-value"

var (
	commonValues = []int{-1, 3} // of a
	oneValue     = regexp.MustCompile(`WHERE \((a|b|lower\(b\)) = `)
	shardsAsked  = regexp.MustCompile(`Shards: (\d+) of (\d+)`)
)

// permanentForm is the index that stays, since few builds of this size end between the faults.
var permanentForm = form{leadingKey: "upper", key: "(upper(b))", columns: "id, b", conditions: []string{"upper(b) IS NULL OR upper(b) >= ''", "upper(b) = 'AB'"}}

func newSkewedTable(seed uint64) *table {
	t := &table{name: fmt.Sprintf("torture%d_skewed", seed), skewed: true, filler: skewedFiller, leadingKeys: [][]string{{"a"}, {"b", "lower"}}, pause: time.Second / 2}
	t.readable.Store(permanentForm.leadingKey, permanentForm)
	return t
}

// dividesValue reports whether a query for one value asks several shards, but not all.
func dividesValue(query, plan string) bool {
	asked := shardsAsked.FindStringSubmatch(plan)
	return oneValue.MatchString(query) && asked != nil && asked[1] != "1" && asked[1] != asked[2]
}

// lockSkewed is lockAll, but only counts the filler rows, which are too many for one transaction.
func (s *session) lockSkewed(t *table) error {
	if _, err := s.ask(fmt.Sprintf("SELECT id FROM %s WHERE id < %d FOR UPDATE NOWAIT", t.name, firstFiller)); err != nil {
		return err
	}
	rows, err := s.ask(fmt.Sprintf("SELECT count(*) FROM %s WHERE id >= %d", t.name, firstFiller))
	if err == nil {
		s.requireFiller(t, int(number(rows[0][0])))
	}
	return err
}

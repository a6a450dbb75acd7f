package client

// This file has what Config.Inverted adds: inverted indexes, each of which a write changes in several entries.

// InvertedAudit is the coverage event of Inverted: an audit compared a search of such an index with a scan of the table.
const InvertedAudit = "inverted-audit"

var invertedExtensions = []string{"pg_trgm", "btree_gin"}

// These read the end of a row's log, which every write moves on. So it adds some entries, keeps some, and removes others.
const (
	logDigits  = "string_to_array(right(log, 6), NULL)"
	logTail    = "right(log, 12)"
	logLexemes = "to_tsvector('simple', " + logTail + ")"
	logArray   = "(('[' || coalesce(a, 0) || ', \"' || right(log, 2) || '\"]')::jsonb)"
)

func onKey(key string, conditions ...string) []string {
	for i := range conditions {
		conditions[i] = key + " " + conditions[i]
	}
	return conditions
}

// invertedForms mostly have conditions that the entries alone decide, so that a stray entry gives an extra row.
var invertedForms = []form{
	{leadingKey: "log", key: "USING gin (" + logDigits + ")", columns: "id", conditions: onKey(logDigits, "&& '{0,1,2,3,4,5,6,7,8,9}'", "@> '{7}'", "@> '{1,2}'", `<@ '{1,2,3,","}'`)},
	{leadingKey: "lower", key: "USING gin (" + logTail + " gin_trgm_ops, b gin_trgm_ops)", columns: "id", conditions: append(onKey(logTail, "% '12'", "LIKE '%,1%'"), "b ILIKE 'a%'")},
	{leadingKey: "life", key: "USING gin (" + logLexemes + ")", columns: "id", conditions: onKey(logLexemes, "@@ '1:* | 2:* | 3:*'", "@@ '1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9'")},
	{leadingKey: "a", key: "USING gin (" + logArray + ")", columns: "id", conditions: onKey(logArray, `?| '{"0,","1,","2,","3,","4,"}'`, "@> '[0]'")},
	{leadingKey: "w", key: "USING gin (w, (ARRAY[a, w])) WHERE a > 0", columns: "id", conditions: []string{"a > 0 AND ARRAY[a, w] && '{1,2,3,20}'", "a > 0 AND w = 1"}},
}

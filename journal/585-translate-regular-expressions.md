# Translate regular expressions, and do not pass them on

Status: current.

**How it showed.** `SIMILAR TO '[[:alnum:]_]+'` let a dot through a `CHECK`. `\b`, `\B`, `\x41B` and `\m` had Go's meanings, a reluctant quantifier did not make the whole match the shortest, and `regexp_replace` skipped an empty match after another.

**Cause.** A pattern went to Go's engine almost unchanged.

**Fix.** `regexp_syntax.go` translates escapes, brackets and options, and refuses what Go cannot say. A pattern that prefers the shortest match is searched again until none is shorter. If groups are wanted, the match is repeated with the opposite choices, and refused if a group then differs. Of 12,000 random calls compared with PostgreSQL, no match and no whole text differed. Eight of 3,000 that return groups still did, all with a reluctant quantifier or a quantified group; `TestKnownBugGroupsOfARegexp` keeps two. To close that would take an engine of our own.

**Test.** The last cases in `internal/sql/bind/testdata/strings`, and the script `unsupported`.

**Cost.** Up to one more search for a match with groups, and several for a shortest match. An index whose key or predicate has one of the patterns that were answered wrongly needs a `REINDEX` after the upgrade.

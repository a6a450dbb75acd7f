# Divide a match among its groups as PostgreSQL does

Status: current.

**How it showed.** After [585](585-translate-regular-expressions.md), a group could still hold other text than in PostgreSQL, and others were refused. In random patterns that was commoner than 585 had found: even `(.*)+` differed.

**The cause.** Go's engine gives the groups of the first path that matches. PostgreSQL finds the whole match, and then divides it from the outside in.

**The fix.** Go's engine still finds the match. `regexp_groups.go` divides it, with an automaton that it walks forward for what a part can take and backward for what the rest can. The search with mirrored choices, and its refusal, are gone.
The same parser now decides whether the whole match is the shortest, which also corrects that for `{0}` and a final `{1,1}`.

**The check.** 518,598 calls of `regexp_match` and as many of `regexp_replace` with the flag `g`, on some 86,000 random patterns with nested groups, alternatives, counts, reluctant quantifiers and assertions, all gave PostgreSQL 15's answer.
Before, 5,351 of those patterns had a wrong answer, and 14,504 of the calls of `regexp_match` were refused.

**The test.** `TestGroupsOfARegexp`. `TestGlobalSearchAgreesWithGo` used to pass over a refusal, and now leaves out the one group for which Go is no judge.

**The cost.** Two more passes over a match for each part of a pattern with groups, and for a repeated group up to one for each repetition. They are metered, and were not timed. Some indexes need a `REINDEX` ([845](845-do-not-read-an-index-of-older-patterns.md)).

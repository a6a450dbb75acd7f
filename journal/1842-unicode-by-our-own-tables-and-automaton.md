# Follow Unicode by our own tables, and our own automaton

Status: current.
Subject: SQL, values and keys.

**The problem.** `regexp_replace('José Müller', '[^[:alpha:] ]', '', 'g')` gave `Jos Mller`. Go's classes and its `\b` know only ASCII. It also ignores case by whole orbits, so `ſ` matched `s`, where PostgreSQL
matches just a character's small and capital form. `initcap` began a new word after a vowel sign. And `lower` took its tables from the toolchain, so that no cluster could ever move to a newer Go ([222](222-indexes-use-only-reproducible-expressions.md)).

**Options for the search.**

- *Spell the classes out for Go's engine.* `[:alpha:]` has over 700 ranges, so each `\w` would add 5 KB to the pattern and 45 units to its size, and `\w{1,255}` six times would be too complex. Nor does it help `\y`.
- *Give Go's engine another text,* with a letter of ASCII for each other letter. Then `\y` works, and `é` in the pattern does not.
- *Let our automaton find the match too.* It exists, to divide a match among the groups, and its tests can be any function. Chosen: the search is 30 lines.

Go's engine still takes every text of ASCII, and every pattern without a class, an edge or the flag `i`, since both agree there. So those cost what they did, plus one pass to see that the text is ASCII.
The same test tells the migration which indexes to rebuild: one on `\d` or on plain text is left alone. `\m` and `\M` now work anywhere, and no longer only beside a letter.

On other text the automaton took 3.2 µs for the name above, where Go's engine took 2.9, and for 1.4 MB it took 324 ms against 286, ten times what a tenth of it took (single runs, on a busy machine).
At first only a small automaton was kept between rows, so `\w{1,255}` three times cost 920 µs a row. Now a few large ones are kept too.

**The tables** are in the source, generated once from Unicode 15.0, which is what the releases had. A test pins the checksum of all their answers. To follow the toolchain and rebuild would not do:
during a rolling upgrade two nodes would compute different entries for one index. A newer Unicode is a corrected function like any other ([1841](1841-rebuild-first-and-then-change-the-function.md)).
A cluster that an old release founded under another version of Unicode is still refused, and must now move by a backup.

**How we checked.** The GNU C library derives its classes by a few rules, such as that a digit of another script is a letter. We applied those, and compared all 14 classes and both mappings with PostgreSQL 15 on all 1,112,063 characters.
The only differences are Unicode's own between 14, which that library has, and 15: 4,489 new characters and 10 with a new property.
Then 40,000 random patterns and texts gave no difference in `regexp_replace`, `regexp_match`, `regexp_split_to_array`, `~*`, `SIMILAR TO`, `ILIKE`, `upper` or `initcap`.

A surprise: in PostgreSQL `'ǅ' ~* 'ǅ'` is false, since that letter is neither its own small form nor its capital. We do the same.

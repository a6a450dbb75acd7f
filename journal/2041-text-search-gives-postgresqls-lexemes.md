# Text search gives PostgreSQL's lexemes

Status: current.
Subject: SQL, values and keys.

## The problem

A `tsvector` comes from a dump as often as from `to_tsvector`. If our parser differed from PostgreSQL's, a query for `ann@x.org` or `well-known` would silently miss the restored rows.
And whatever we choose can never change, since indexes hold it.

## Options

| | |
|---|---|
| Split at anything but letters and digits | Twenty lines, and wrong for hosts, addresses, paths, versions, hyphens and markup. Not built. |
| A library's segmenter, after Unicode's rules | Wrong for the same, and it changes with Unicode. Not built. |
| A parser of our own that finds the same tokens | About 400 lines. Chosen. |

The stemmer is the Snowball project's generated Go. It took a third of `to_tsvector` on a vocabulary of 100,000 words even behind a cache of 8,192, so the cache stays. Both types are stored in PostgreSQL's binary format, which saves a third encoding.

`pg_trgm` and `btree_gin` are always there. A record of `CREATE EXTENSION` would be a new kind of object in every change of the catalog, only to refuse queries. `pg_extension` lists one while an index needs it, which is what a dump needs.
`a % b` is bound as `similarity(a, b) >= threshold()`, whose right side the gateway folds. So no setting travels to a shard, and a comparison that a user writes gets the index too.

## How it was checked

These figures have no raw results; `TestTextSearchAnswersAsPostgres` with `-postgres` gives them again.

- Of 20,000 random expressions, 6 differed, all in `ts_rank` of a query with one word both with and without `:*`. PostgreSQL keeps whichever its unstable sort puts first. With that left out, none of a further 30,000 differed.
- None of 19,781 lines of real prose differed in `to_tsvector`.
- CI has no PostgreSQL in its quick path, so the test also compares a digest of 3,000 answers. That stops a new version of the stemmer too.

## A wrong guess

Bounding the look ahead for a host at the length of a token seemed to make the parser linear enough. 400 KB of `a_a_…` still took 4.6 s, and `././…` and `<!--<!--…` were quadratic, as they are in PostgreSQL.
The parser now remembers how far a failed look ahead has come. That is linear, and needs no bound.

## Next

`ts_headline`, and the stemmers of other languages, which the library has. Each needs its stop words.

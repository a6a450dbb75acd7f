# No row moves between the parts of a feed

Status: current.
Subject: The change feed (bug).

**The problem.** A divided feed picks a row's part by the hash of its primary key. When a table got another key, one part deleted the old row and another inserted the new one. Parts are read in no common order, so a copy could get the insertion first and then lose the row ([4500](4500-a-check-of-the-feed-and-of-panics.md)).

**The rule.** A row that a subscriber knows by some key is always in the same part. `ALTER TABLE` refuses to break that while a publication has a part of the table. A publication also holds for what came before it, so the reader refuses such a moment too. Both ask `PlacesRowsLike`.

| Option | Verdict |
|---|---|
| The part of the new key sends the deletion too | The old part's earlier writes can still arrive after it. |
| One part sends the whole replacement, between two barriers of all slots | A slot does not know its siblings. One that is forgotten would stop the rest, and a consumer that reads the parts in turn would wait for itself. |
| Refuse only if the table has rows | `TRUNCATE`, a new key and a reload lose rows too, since the deletions of the truncation may come late. |
| Refuse only in the reader | Sound, but an ordinary migration would stop the feed, where an error of the statement costs nothing. |
| **Refuse in the statement, and in the reader** | Chosen. |

We first meant to refuse every `USING` on a key's column. That is needless: with the same hash function, the old row and the new row that have one key are in one part, whichever rows they were. So `int` to `bigint`, the usual case, goes through.

An independent check found the way round the rule: `SET UNLOGGED`, any change, and `SET LOGGED`. An undivided feed then sends a truncation. A divided one sent deletions of the rows that were left, so its copy kept those that had been deleted meanwhile. Leaving is now refused in the same two places.
A table that takes a dropped one's name is a new table, and gets no truncation in any feed.

The cost: under a divided publication `FOR ALL TABLES`, a table must get its key in `CREATE TABLE`.

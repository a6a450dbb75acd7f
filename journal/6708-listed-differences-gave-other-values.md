# Differences that the manual listed gave other values

Status: current.
Subject: SQL, values and keys (bug).

An independent check showed that some lines of the list of rare cases were silent wrong answers.

| Case | Cause | Now |
|---|---|---|
| `set_config` of `DateStyle`, `TimeZone` or a style missed its own statement | The zone was copied at the start, and styles were bound | It holds at once |
| A view's column missed a `set_config` in the select list | The column was computed beneath the list | It is computed where it is used, if the statement calls `set_config` or a volatile routine |
| A cursor's condition kept its first zone | Shards test rows ahead | A cursor tests such a condition at the gateway, and so fetches the rows that it rejects. Any other scan gets 0A000 if the zone changes under it, since that cost would fall on every driver that fetches in batches. We first refused it for cursors too, but a test had a case that worked |
| `RETURN QUERY` rounded 1.6 to 2 | It converted as an assignment does | 42804. What converts without loss is still taken |
| `json_populate_record` kept a string's escapes | It cut the text out | It quotes the string anew |
| A default ignored `IntervalStyle` | Stored expressions were not styled | A statement styles its defaults |

The tests are the scripts `same_values`, whose answers are PostgreSQL's, and `changed_zone`.

An independent check found that the moved column lost an outer join's NULL, if it read no column of its own. Such a column now stays beneath the join.

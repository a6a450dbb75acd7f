# A LATERAL UNION ALL kept its old values after a wait

Status: current.
Subject: Transactions, isolation and locks (bug).

**Found by** an independent check of [2504](2504-lateral-values-after-a-wait.md). `FOR UPDATE` returned a row's new version beside `LATERAL` values from the old one.

We ran 33 subqueries on PostgreSQL 15, each under an inner and a left join. The report had named all set operations, but only `UNION ALL` differed.

| Cause | Now |
|---|---|
| The recheck did not enter a union | It runs again with the new version, at the statement's snapshot |
| A select list over a subquery that groups or limits was taken to group or limit itself | The builder says which it is (`Project.OfFrom`) |
| PostgreSQL cannot merge a subquery that reads the row in a condition at or beneath an outer join or a semi-join | Such a one keeps its values here too |

**Options.** To test each row again in its own arm needs no second run. But it loses the row when the change moves it to another arm, where PostgreSQL keeps it.
Our first second run lacked the outer query's conditions. It would have read whole tables, and failed on rows that those conditions guard.

**Two differences are deliberate.** PostgreSQL takes the first new row for every old one: `v - 1 UNION ALL v + 1` gives 6 and 6 once `v` is 7. We prefer the row in the old one's place, and give 6 and 8.
And it keeps the old values if the arms differ in type, where we run the union again all the same.

**Cost.** The union is planned twice. It runs twice more for each result row whose locked row has changed: once to find the old place.

**Test.** `test/txn/testdata/lateral.txt`, whose answers are PostgreSQL's.

# One rule for the marks and the advice

Status: current.
Subject: SQL, values and keys.

`ledgerline.indexes` judged each index alone. With an index on (a) in use and a new one on (a, b), it marked the first as redundant and the second as unused, and dropping both brought back the full scan. It also marked a constraint.

`advisor.Marks` now marks a table's indexes as a set: first the unread, and then those that one of the rest covers. The view shows those marks. The advice takes the same ones, and leaves out any whose drop would slow a statement.
The advice used to try the other index after such a refusal, which would again have contradicted the view.

An index that has never been read is not unused until a day after its build, so that a nightly job has had its turn. Until then the narrower one is the redundant one. A duplicate is marked at once, since no query could need it.
An index that came in one block with its table has no time of build, and so no such grace.

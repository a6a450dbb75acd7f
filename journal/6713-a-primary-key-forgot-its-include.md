# A primary key forgot its `INCLUDE`, and `template1` both existed and did not

Status: current.
Subject: Views, sequences and catalogs (bug).

An independent check found that `PRIMARY KEY (id) INCLUDE (v)` was missing from the catalogs, and so from a dump. The primary index holds every column, so the clause had been dropped.
It is now kept in a field that is only printed. `Include` itself would not do, since much code takes a primary index's columns for its key. PostgreSQL drops the whole key with such a column, and we keep it.

The same check was told that `template1` "already exists", and that it "does not exist". The names of PostgreSQL's own databases now get 0A000, with a hint, wherever they cannot be used.
To let a connection to `template1` reach the main database, as one to `postgres` does, would have put there what was meant for future databases.

The tests are the scripts `same_values` and `other_answers`.

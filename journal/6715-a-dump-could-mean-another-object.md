# A dump could mean another sequence or function

Status: current.
Subject: Functions and triggers (bug).

Three known bugs said that a dump may mean something else once it is loaded. Each needs a definition from an earlier release, or one that was made as a restore makes it. A reading of the code gave a statement for each.

| Case | Outcome |
|---|---|
| `RETURN nextval('s')`, stored without a schema, was dumped as a string that follows its caller's path ([4520](4520-a-check-of-restores-and-upgrades.md)) | Fixed. The catalogs print the schema. The test is `TestAPrintedBodyNamesItsSequencesSchema` |
| A view calls an extension's function beside a user's twin ([4301](4301-a-database-has-the-extensions-made-in-it.md)) | Open. PostgreSQL cannot hold both under one name, so no text is right. Only a failed dump would be safe |
| A view passes NULL for a table's row beside an overload for text ([4351](4351-a-row-has-the-type-of-its-fields-table.md)) | Open. With the cast, the dump would load into PostgreSQL and no longer here, since a view cannot name a row type |

`TestKnownBugAPrintedViewCallsAnotherFunction` shows the last two.

# A check before an import

Status: current.
Subject: SQL, values and keys.

`import` named only the first of six things that a schema needed. `import --check` lists them all.

| Option | Verdict |
|---|---|
| A list of what is supported, compared with the source's catalogs | A second copy of the binder's knowledge, which would fall behind. |
| Run the schema in the target, in a block that is rolled back | It needs a cluster, and writes to it. |
| Run it in a temporary node | Chosen. `backup verify --restore-in` had one already. |

A refused table would hide its other columns, and fail all its indexes and foreign keys. So it is made again with one more part each time, and stays with the parts that were accepted. A column of a missing type stays as `text`.
The check reads no rows, and PL/pgSQL's statements are bound only when they run.

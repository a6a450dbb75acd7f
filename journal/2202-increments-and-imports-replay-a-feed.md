# Increments and imports replay a feed

Status: current.
Subject: Backups, restores and undo.

**The problem.** Backups were full, local and of one moment. Moving from PostgreSQL needed the writes stopped.

**An increment** could be the rows that differ between two snapshots. That is smaller for hot rows, but restores only its end. We store the feed's messages as they come. A restore and an import then share one applier, since PostgreSQL sends the same messages.

The applier keeps each row's outcome over 2,000 changes, and sends one DELETE and one COPY. A statement for each change would cost a round trip each. The price is that foreign keys and triggers must wait until the end.
A first version deleted 2,000 composite keys at once, and made only about 4,000 changes a second, since each row was compared with each key. It now takes 100. There is one stream, so an import cannot follow a source that outruns one connection.

**DDL.** To replay it we would have to record it, with its conversions. Instead a changed table ends the increment at the catalog's first record ([2200](2200-the-catalog-keeps-its-history.md)), and a full backup follows.
The moment before a mistaken DROP is covered, with the dropped sequences' values. The time from it to the next run is not. Indexes, views and users change freely, as they come after the rows.

**A slot holds all history** between runs, as a retention would. A process that archives all the time would not, and is the next step.

**Buckets** go through minio-go, with keys from the environment or a profile only, so nothing asks a metadata service. The tests use Versity's server, which checks signatures and conditional writes, and installs with `go install`.

**Found by hand after the tests passed:** a TRUNCATE in a second database could not be replayed. Found by reading: a killed import's last COPY could commit after the next run had looked, so runs now share an advisory lock.

An import of pgbench's million rows, under 1,500 transactions a second and on four shared cores, had caught up within 30 s, after 102,580 changes. The switch, with its comparison, took 2.6 s.
An increment's harm to the traffic is not measured.

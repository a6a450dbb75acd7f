-- Tables for the pgbench scripts in this directory, which all contend for a few rows.
-- Run one on every machine at once:  pgbench -n -M prepared -c 8 -j 2 -T 6 -f SCRIPT DSN
CREATE TABLE acc (id int PRIMARY KEY, b bigint);
CREATE TABLE tel (id int PRIMARY KEY, b bigint);
CREATE TABLE br (id int PRIMARY KEY, b bigint);
CREATE TABLE ix (id int PRIMARY KEY, b bigint);
CREATE INDEX ON ix (b);
CREATE TABLE hist (a int, t int, b int, d int);
INSERT INTO acc SELECT g, 0 FROM generate_series(1, 100000) g;
INSERT INTO tel SELECT g, 0 FROM generate_series(1, 40) g;
INSERT INTO br SELECT g, 0 FROM generate_series(1, 4) g;
INSERT INTO ix VALUES (1, 0);

#!/usr/bin/env python3
"""Times builds and searches of inverted indexes on several databases in turn, and compares their answers.

    bench/inverted.py ROWS DSN...

Each database gets the same table of posts, unless it has it already. Words and tags follow Zipf's law.
"""
import itertools
import json
import random
import statistics
import sys
import time

import psycopg

ROUNDS = 3
dice = random.Random(1)
SYLLABLES = [a + b + c for a in "bcdfghjklmnprstvwz" for b in "aeiou" for c in ["", "", "n", "r", "s", "l", "t"]]
WORDS = ["".join(dice.choices(SYLLABLES, k=dice.randint(2, 3))) + dice.choice(["", "", "s", "ing", "ed"]) for _ in range(100_000)]
WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, len(WORDS) + 1)))
COMMON, USUAL, RARE = WORDS[2], WORDS[200], WORDS[20_000]
VECTOR = "to_tsvector('english', body)"

SEARCHES = {
    "tags": [
        f"id, title FROM posts WHERE tags @> '{{{RARE}}}'",
        f"id, title FROM posts WHERE tags @> '{{{COMMON},{USUAL}}}'",
        f"count(*) FROM posts WHERE tags @> '{{{COMMON}}}'",
        f"id, title FROM posts WHERE tags @> '{{{USUAL}}}' ORDER BY id DESC LIMIT 10",
    ],
    "doc": [
        """id, title FROM posts WHERE doc @> '{"kind": 3, "author": {"id": 77}}'""",
        """count(*) FROM posts WHERE doc @> '{"kind": 3}'""",
    ],
    "doc jsonb_path_ops": ["""id, title FROM posts WHERE doc @> '{"author": {"id": 77}}'"""],
    "title gin_trgm_ops": [
        f"id, title FROM posts WHERE title ILIKE '%{RARE}%'",
        f"id, title FROM posts WHERE '{RARE}' <% title",
    ],
    VECTOR: [
        f"id, title FROM posts WHERE {VECTOR} @@ to_tsquery('english', '{COMMON} & {RARE}')",
        f"id FROM posts WHERE {VECTOR} @@ to_tsquery('english', '{USUAL}') ORDER BY ts_rank({VECTOR}, to_tsquery('english', '{USUAL}')) DESC, id LIMIT 10",
    ],
}


def load(conn, rows):
    conn.execute("CREATE EXTENSION IF NOT EXISTS pg_trgm")
    conn.execute("CREATE TABLE IF NOT EXISTS posts (id bigint PRIMARY KEY, tags text[], doc jsonb, title text, body text)")
    for first in range(conn.execute("SELECT count(*) FROM posts").fetchone()[0], rows, 10_000):
        dice.seed(first)
        with conn.cursor().copy("COPY posts FROM STDIN") as copy:
            for key in range(first, min(first + 10_000, rows)):
                words = dice.choices(WORDS, cum_weights=WEIGHTS, k=41)
                doc = {"kind": dice.randrange(20), "author": {"id": dice.randrange(10_000), "name": words[0]}, "labels": words[1:3], "ref": f"r{key}"}
                copy.write_row((key, "{" + ",".join(words[3:7]) + "}", json.dumps(doc), " ".join(words[7:11]), " ".join(words[11:])))
    conn.execute("VACUUM ANALYZE posts")


def timed(conn, sql):
    began = time.perf_counter()
    cursor = conn.execute(sql)
    rows = sorted(cursor.fetchall()) if cursor.description else None
    return time.perf_counter() - began, rows


def main():
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    conns = [psycopg.connect(dsn, autocommit=True) for dsn in sys.argv[2:]]
    for conn in conns:
        load(conn, int(sys.argv[1]))
    for key, searches in SEARCHES.items():
        builds = [[] for _ in conns]
        for _, (conn, seconds) in itertools.product(range(ROUNDS), zip(conns, builds)):
            conn.execute("DROP INDEX IF EXISTS searched")
            seconds.append(timed(conn, f"CREATE INDEX CONCURRENTLY searched ON posts USING gin ({key})")[0])
        print(f"build ({key}), s:", " | ".join(" ".join(f"{s:.2f}" for s in seconds) for seconds in builds), flush=True)
        for search in searches:
            runs = list(zip(*([timed(conn, "SELECT " + search) for conn in conns] for _ in range(15))))
            if any(rows != runs[0][0][1] for run in runs for _, rows in run):
                sys.exit("The answers differ: " + search)
            medians = " | ".join(f"{1000 * statistics.median(s for s, _ in run):.2f}" for run in runs)
            print(f"  {medians} ms, {len(runs[0][0][1])} rows: {search}", flush=True)


main()

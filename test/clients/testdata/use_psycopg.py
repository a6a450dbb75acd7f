"""Uses psycopg and SQLAlchemy's reflection on the schema of library.sql, and prints all that it is told."""

import datetime
import decimal
import uuid

import psycopg
import psycopg.types
import sqlalchemy


def use(connection):
    for name in ["numeric", "text", "hstore"]:
        info = psycopg.types.TypeInfo.fetch(connection, name)
        print(info and (info.name, info.oid, info.array_oid, info.regtype, info.delimiter))
    for binary in [False, True]:
        print(connection.execute("SELECT * FROM books JOIN loans ON book = id", binary=binary).fetchall())
        print(connection.execute("SELECT relkind, relname FROM pg_class WHERE oid = %s::regclass", ["books"], binary=binary).fetchall())
    with connection.pipeline():
        connection.cursor().executemany(
            "INSERT INTO books (author, title, price, code) VALUES (1, %s, %s, %s)",
            [(f"volume {i}", decimal.Decimal(i) / 4, uuid.UUID(int=i)) for i in range(8)],
        )
    try:
        with connection.transaction():
            connection.execute("INSERT INTO authors VALUES (1, 'again')")
    except psycopg.errors.UniqueViolation as duplicate:
        print(duplicate.diag.constraint_name)
    with connection.cursor().copy("COPY loans (book, day, length) FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int8", "date", "interval"])
        copy.write_row((2, datetime.date(2025, 1, 1), datetime.timedelta(days=3)))
    print(connection.execute("SELECT book, day, length FROM loans ORDER BY day").fetchall())
    print(connection.execute("SELECT title, price, code FROM books ORDER BY title").fetchall())


def reflect(inspector):
    print(inspector.default_schema_name, inspector.get_schema_names(), sorted(inspector.get_sequence_names()), inspector.get_enums())
    print(inspector.get_view_names(), inspector.get_materialized_view_names(), inspector.get_domains(), inspector.has_table("absent"))
    for table in sorted(inspector.get_table_names()):
        for aspect in "columns pk_constraint foreign_keys indexes unique_constraints check_constraints table_comment table_options".split():
            print(table, aspect, getattr(inspector, "get_" + aspect)(table))


with psycopg.connect() as connection:
    use(connection)
reflect(sqlalchemy.inspect(sqlalchemy.create_engine("postgresql+psycopg://")))

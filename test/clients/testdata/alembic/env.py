"""An application's models and Alembic's environment. $MODELS lists the optional parts that the models have."""

import os

import sqlalchemy as sa
from alembic import context

parts = os.environ["MODELS"].split()
metadata = sa.MetaData()

orders = sa.Table(
    "orders",
    metadata,
    sa.Column("id", sa.BigInteger, primary_key=True, autoincrement=False),
    sa.Column("buyer", sa.BigInteger),
    sa.Column("code", sa.BigInteger),
    sa.Column("note", sa.Text),
)
sa.Table(
    "invoices",
    metadata,
    sa.Column("id", sa.Integer, primary_key=True),
    sa.Column("number", sa.String(20), nullable=False, unique=True),
    sa.Column("total", sa.Numeric(12, 2), server_default="0"),
    sa.Column("issued", sa.DateTime(timezone=True), server_default=sa.func.now(), index=True),
)
if "index" in parts:
    sa.Index("orders_by_buyer", orders.c.buyer)

with sa.create_engine("postgresql+psycopg://").connect() as connection:
    context.configure(connection=connection, target_metadata=metadata, compare_server_default=True)
    with context.begin_transaction():
        context.run_migrations()

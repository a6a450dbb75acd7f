"""Puts ten workflows on a queue of DBOS, and prints their results."""

import os

from dbos import DBOS

DBOS(config={"name": "squares", "system_database_url": os.environ["DATABASE_URL"].replace("postgres:", "postgresql:"), "run_admin_server": False, "log_level": "WARNING"})


@DBOS.step()
def multiply(a, b):
    return a * b


@DBOS.workflow()
def square(n):
    return multiply(n, n)


DBOS.launch()
queue = DBOS.register_queue("squares")
handles = [queue.enqueue(square, n) for n in range(10)]
print([handle.get_result() for handle in handles])
DBOS.destroy()

"""Makes procrastinate's schema, defers jobs alone and in a batch, and works them off."""

import os

import procrastinate

app = procrastinate.App(connector=procrastinate.PsycopgConnector(conninfo=os.environ["DATABASE_URL"]))
results = []


@app.task(name="square")
def square(n, note):
    results.append(n * n if note == 'a "b", (c\\)' else None)


with app.open():
    app.schema_manager.apply_schema()
    square.configure(lock="first", priority=5).defer(n=0, note='a "b", (c\\)')
    square.batch_defer(*[{"n": n, "note": 'a "b", (c\\)'} for n in range(1, 10)])
app.run_worker(wait=False, concurrency=3, install_signal_handlers=False)
print(sorted(results))

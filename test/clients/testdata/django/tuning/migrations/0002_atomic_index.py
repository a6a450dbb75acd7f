from importlib import import_module

from django.db import migrations, models


class Migration(import_module("tuning.migrations.0001_index").Migration):
    """Adds an index in a transaction, which also records the migration."""

    atomic = True
    dependencies = [("tuning", "0001_index")]
    operations = [migrations.AddIndex("order", models.Index(fields=["currency"], name="order_by_currency"))]

from django.contrib.postgres.operations import AddIndexConcurrently
from django.db import migrations, models


class Migration(migrations.Migration):
    """Adds an index to Oscar's orders, as a shop that has forked that application would."""

    atomic = False
    dependencies = [("order", "__latest__")]
    operations = [AddIndexConcurrently("order", models.Index(fields=["guest_email", "-date_placed"], name="order_by_guest"))]

    def mutate_state(self, project_state, preserve=True):
        return project_state

    def apply(self, project_state, schema_editor, collect_sql=False):
        return self.as_order().apply(project_state, schema_editor, collect_sql)

    def unapply(self, project_state, schema_editor, collect_sql=False):
        return self.as_order().unapply(project_state, schema_editor, collect_sql)

    def as_order(self):
        migration = migrations.Migration(self.name, "order")
        migration.atomic, migration.operations = self.atomic, self.operations
        return migration

"""Runs one step of the test of Django: migrate, describe, order, trade or index."""
import itertools
import os
import sys
import threading
from decimal import Decimal

import django

os.environ.setdefault("DJANGO_SETTINGS_MODULE", "settings")
django.setup()

from django.apps import apps
from django.contrib.auth.models import User
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Count, Sum


def migrate():
    for app in apps.get_app_configs():
        if app.label != "tuning" and os.path.isdir(os.path.join(app.path, "migrations")):
            call_command("migrate", app.label, verbosity=0, skip_checks=True)


def describe():
    """Prints the schema as Django's introspection sees it."""
    with connection.cursor() as cursor:
        for table in sorted(connection.introspection.table_names(cursor)):
            print(table, [(c.name, c.type_code, c.null_ok, c.is_autofield) for c in connection.introspection.get_table_description(cursor, table)])
            for name, constraint in sorted(connection.introspection.get_constraints(cursor, table).items()):
                print(" ", name, *(constraint.get(what) for what in ("columns", "primary_key", "unique", "foreign_key", "check", "index", "orders")))


def model(name):
    return apps.get_model(name)


def place(number, products):
    from oscar.core.loading import get_class

    with transaction.atomic():
        buyer = User.objects.create(username=f"buyer{number}")
        basket = model("basket.Basket").objects.create(owner=buyer)
        basket.strategy = get_class("partner.strategy", "Selector")().strategy(user=buyer)
        for product in products:
            basket.add_product(product, 2)
        shipping = get_class("shipping.methods", "Free")()
        charge = shipping.calculate(basket)
        address = model("order.ShippingAddress").objects.create(line1="1 Main Street", country_id="GB", postcode="N12 9RT")
        order = get_class("order.utils", "OrderCreator")().place_order(
            basket=basket, total=get_class("checkout.calculators", "OrderTotalCalculator")().calculate(basket, charge),
            shipping_method=shipping, shipping_charge=charge, user=buyer, shipping_address=address,
            order_number=str(number), guest_email=f"guest{number}@example.com")
        basket.submit()
    return order


def order():
    from oscar.apps.catalogue.categories import create_from_breadcrumbs

    model("address.Country").objects.create(iso_3166_1_a2="GB", name="United Kingdom", is_shipping_country=True)
    books, partner = model("catalogue.ProductClass").objects.create(name="Books"), model("partner.Partner").objects.create(name="Tallow")
    for i in range(3):
        product = model("catalogue.Product").objects.create(title=f"Volume {i}", upc=str(i), product_class=books)
        product.categories.add(create_from_breadcrumbs(f"Books > Series {i % 2}"))
        model("partner.StockRecord").objects.create(product=product, partner=partner, partner_sku=str(i), price=Decimal("9.50") + i, num_in_stock=10**6)
    products = list(model("catalogue.Product").objects.order_by("upc"))
    placed = place(1, products)
    print(placed.total_incl_tax, list(placed.lines.order_by("upc").values_list("title", "quantity", "line_price_incl_tax")))
    print(list(model("catalogue.Category").objects.annotate(n=Count("product")).order_by("path").values_list("name", "n")))
    try:
        with transaction.atomic():
            model("order.OrderNote").objects.create(order_id=10**6, message="for no order")
    except IntegrityError as error:
        print(error)
    print(sorted(placed.user.delete()[1].items()), model("order.Order").objects.get(number="1").user)


def trade():
    """Places orders on several connections until its input ends, and prints a line for each. Then it checks the books."""
    products, numbers, stop, failures = list(model("catalogue.Product").objects.order_by("upc")), itertools.count(2), threading.Event(), []

    def buyer(product):
        try:
            while not stop.is_set():
                place(next(numbers), [product])
                os.write(1, b"placed\n")
        except Exception as error:
            failures.append(error)
            os.close(1)
            raise

    threads = [threading.Thread(target=buyer, args=[product]) for product in products + products[:1]]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    stop.set()
    for thread in threads:
        thread.join()
    assert not failures, failures
    assert model("order.Order").objects.count() == next(numbers) - 1
    assert model("order.Line").objects.aggregate(n=Sum("quantity")) == model("partner.StockRecord").objects.aggregate(n=Sum("num_allocated"))


def index():
    call_command("migrate", "tuning", *sys.argv[2:], verbosity=0, skip_checks=True)


globals()[sys.argv[1]]()

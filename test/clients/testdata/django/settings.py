"""A site with django-oscar and django-allauth. libpq's variables name the database."""
import oscar
from oscar.defaults import *  # noqa: F403

SECRET_KEY = "test"
SITE_ID = 1
USE_TZ = True
STATIC_URL = "/static/"
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "ledgerline"}}
HAYSTACK_CONNECTIONS = {"default": {"ENGINE": "haystack.backends.simple_backend.SimpleEngine"}}
MIDDLEWARE = ["allauth.account.middleware.AccountMiddleware"]
INSTALLED_APPS = oscar.INSTALLED_APPS + [
    "django.contrib.postgres",
    "allauth", "allauth.account", "allauth.socialaccount",
    "tuning",
]

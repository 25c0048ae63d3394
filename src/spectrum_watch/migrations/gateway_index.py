"""What a gateway's indexer needs for the records of releases 0.1.0 to 0.6.0."""

from spectrum_watch.gateway.history.imported import Migration
from spectrum_watch.migrations.issued_ids.migration import read_facts
from spectrum_watch.migrations.site_lists import convert_site_list

MIGRATION = Migration(convert_site_list, read_facts)

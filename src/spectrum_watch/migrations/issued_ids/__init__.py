"""Derives the alerts and incident ids that releases 0.1.0 to 0.6.0 issued, from their log alone.

`migration.read_facts` gives them to the indexer once per index, for the records before the first
attachment of version 6. The other modules are the rules of release 0.6.0, less what decides no id
and no alert. They are frozen: clients hold their results, so even their faults must stay.
"""

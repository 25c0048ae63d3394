"""The replication protocol of the map log. docs/map-log.md specifies it."""

"""The gateway: follows the map log and serves it, and what derives from it, over HTTP."""

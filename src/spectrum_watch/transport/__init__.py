"""Sockets, TLS and name resolution: what runs a state machine on a real network."""

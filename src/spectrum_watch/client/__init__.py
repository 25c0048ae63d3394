"""Clients for subscribers and radios. They import no role."""

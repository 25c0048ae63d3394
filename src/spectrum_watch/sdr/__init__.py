"""The path from a software-defined radio's complex samples to the ingest protocol."""

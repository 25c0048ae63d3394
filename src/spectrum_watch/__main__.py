"""`python -m spectrum_watch`."""

from spectrum_watch.cli.main import main

main()

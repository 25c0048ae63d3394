"""The aggregator: fans a tick out to receivers and sums their answers."""

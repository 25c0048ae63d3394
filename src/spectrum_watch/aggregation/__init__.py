"""Collecting answers: flow control on each link, and the merging of disjoint sums. No I/O."""

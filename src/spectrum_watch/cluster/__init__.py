"""Creating a cluster directory, and running its nodes on this machine."""

"""The solver role: stateless processes that fuse whole frames."""

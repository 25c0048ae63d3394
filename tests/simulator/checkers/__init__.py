"""One checker per promise. Each sees only messages, the dataset and the simulated disks."""

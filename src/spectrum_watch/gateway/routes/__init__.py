"""The HTTP API. Handlers validate and delegate; anything slow runs in a worker process."""

"""Mutations of bytes and of MessagePack values, shared by the fuzz tests."""

import msgspec

BOUNDARY_INTEGERS = (0, 1, -1, 59, 60, 16_383, 2**31, 2**48 - 1, 2**63 - 1, 2**64 - 1, -(2**63))
BOUNDARY_FLOATS = (0.0, -1.0, 1e-300, 1e18, 1e308, float("inf"), float("-inf"), float("nan"))


def mutate_bytes(random, data):
    """Overwrite, insert or delete a few bytes."""
    data = bytearray(data)
    for _ in range(random.randint(1, 3)):
        index = random.randrange(len(data) + 1)
        data[index : index + random.randrange(3)] = random.randbytes(random.randrange(3))
    return bytes(data)


def mutate_value(random, value):
    """Change one part of a decoded value and keep its type, so that it passes the decoder."""
    match value:
        case bool():
            return not value
        case int():
            return random.choice((*BOUNDARY_INTEGERS, value - 1, value + 1, value + 1000))
        case float():
            return random.choice(BOUNDARY_FLOATS)
        case bytes():
            filled = random.choice((b"\x00", b"\xff")) * random.choice((len(value), 4096))
            return random.choice((b"", filled, value * 2, *[_mutate_payload(random, value)] * 5))
        case [_, *_] if random.random() < 0.8:
            index = random.randrange(len(value))
            return [*value[:index], mutate_value(random, value[index]), *value[index + 1 :]]
        case list():
            return random.choice(([], value[1:], value[::-1], value * 2))
        case dict() if value:
            key = random.choice(list(value))
            changes = (
                {key: mutate_value(random, value[key])},
                {mutate_value(random, key): value[key]},
            )
            return value | random.choice(changes)
    return random.choice((None, "", 0, b""))


def _mutate_payload(random, data):
    """A record is MessagePack inside MessagePack."""
    try:
        return msgspec.msgpack.encode(mutate_value(random, msgspec.msgpack.decode(data)))
    except (ValueError, TypeError, OverflowError, RecursionError, msgspec.DecodeError):
        return mutate_bytes(random, data)

"""Nodes of later releases rely on these messages. Bytes fields have their own codecs' tests.

`python -m tests.protocol.test_released_schemas` records the newest protocols' schemas. Run it for
a protocol that is not yet released, or after a change that older nodes accept.
"""

import json
from pathlib import Path

import msgspec
import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.protocol import session
from spectrum_watch.protocol.servers import ServerLists
from spectrum_watch.protocol.settings import Trust

VERSIONS = {
    "receiver": session.RECEIVER_PROTOCOL_VERSIONS,
    "server": session.SERVER_PROTOCOL_VERSIONS,
}


def get_schema_path(kind):
    return Path(__file__).with_name("schemas") / f"{kind}-{VERSIONS[kind][-1]}.json"


def remove_prose(schema):
    if isinstance(schema, list):
        return list(map(remove_prose, schema))
    if not isinstance(schema, dict):
        return schema
    return {
        key: remove_prose(value)
        for key, value in schema.items()
        if key not in ("title", "description") or not isinstance(value, str)
    }


def describe_protocol(kind):
    types = {
        f"{sender} to {recipient}": message_types
        for (sender, recipient), (message_types, _) in session._CHANNELS.items()
        if Role.RADIO not in (sender, recipient)
        and (Role.RECEIVER in (sender, recipient)) == (kind == "receiver")
    }
    types["every link"] = session.Hello | session.Goodbye | session._LinkMessage
    types |= {"servers setting": ServerLists, "trust setting": Trust}
    schemas, components = msgspec.json.schema_components(types.values())
    return json.loads(json.dumps(remove_prose(dict(zip(types, schemas, strict=True)) | components)))


@pytest.mark.parametrize("kind", VERSIONS)
def test_messages_are_those_of_their_protocol_version(kind):
    assert describe_protocol(kind) == json.loads(get_schema_path(kind).read_text()), __doc__


if __name__ == "__main__":
    for name in VERSIONS:
        items = sorted(describe_protocol(name).items())
        lines = ",\n".join(f"{json.dumps(key)}: {json.dumps(value)}" for key, value in items)
        get_schema_path(name).write_text(f"{{\n{lines}\n}}\n")

import msgspec
import pytest

from spectrum_watch.configuration import Role
from spectrum_watch.errors import ProtocolError
from spectrum_watch.protocol import session
from tests.peers import AGGREGATOR, COORDINATOR, RECEIVER, create_tiny_cluster


@pytest.fixture(scope="module")
def configuration(tmp_path_factory):
    return create_tiny_cluster(tmp_path_factory.mktemp("cluster")).configuration


def create_hello(configuration, node, peer_role, receiver_versions, server_versions=range(8, 9)):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(session, "RECEIVER_PROTOCOL_VERSIONS", receiver_versions)
        patch.setattr(session, "SERVER_PROTOCOL_VERSIONS", server_versions)
        return session.create_hello(configuration, node, 1, peer_role)


def accept_fields(fields, own):
    reader = session.create_reader()
    return session.accept_hello(reader, reader.decode(msgspec.msgpack.encode(fields)), own, None)


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ((8, 9), (8, 12), 8),
        ((8, 11), (9, 13), 10),
        ((9, 10), (8, 12), 9),
        ((8, 10), (10, 12), None),
    ],
)
def test_both_sides_choose_the_newest_common_protocol(configuration, first, second, expected):
    receiver = create_hello(configuration, RECEIVER, Role.AGGREGATOR, range(*first))
    aggregator = create_hello(configuration, AGGREGATOR, Role.RECEIVER, range(*second))
    for hellos in ((receiver, aggregator), (aggregator, receiver)):
        if expected:
            assert session.negotiate_version(*hellos) == expected
        else:
            with pytest.raises(ProtocolError, match=r"10 to 11.*upgrade the older node"):
                session.negotiate_version(*hellos)


def test_receiver_outlasts_the_servers_protocol_and_ignores_later_fields(configuration):
    later = range(8, 10), range(11, 13)
    fields = [
        *msgspec.to_builtins(create_hello(configuration, AGGREGATOR, Role.RECEIVER, *later)),
        1,
    ]
    own = create_hello(configuration, RECEIVER, Role.AGGREGATOR, range(8, 9))
    assert accept_fields(fields, own) == AGGREGATOR
    with pytest.raises(ProtocolError, match="protocol version is 11 to 12, expected 8"):
        session.negotiate_version(
            create_hello(configuration, AGGREGATOR, Role.COORDINATOR, *later),
            create_hello(configuration, COORDINATOR, Role.AGGREGATOR, range(8, 9)),
        )


def test_release_before_the_window_is_named(configuration):
    fields = [0, 7, configuration.cluster_id, *RECEIVER, 1, "0.7.0", {}, {"aggregator": [2, 5]}]
    own = session.create_hello(configuration, AGGREGATOR, 1, Role.RECEIVER)
    with pytest.raises(ProtocolError, match=r"receiver-0 runs spectrum-watch 0\.7\.0"):
        accept_fields(fields, own)

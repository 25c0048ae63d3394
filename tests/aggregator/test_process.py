"""An aggregator process enforces the state machine's rules on batched answers too."""

from spectrum_watch.protocol.fusion import Answer
from tests.peers import AGGREGATOR, RECEIVER, Peer, create_tiny_cluster, run_node


def test_answer_before_the_receivers_health_is_refused(tmp_path):
    cluster = create_tiny_cluster(tmp_path)
    with run_node(cluster, AGGREGATOR), Peer.connect(cluster, AGGREGATOR) as receiver:
        receiver.open_session(RECEIVER).send(Answer(0, {}))
        assert receiver.read_refusal() == "receiver-0 sent an answer before its health"

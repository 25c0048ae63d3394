"""A change is reported as refused only if no attempt can have saved it."""

import httpx
import pytest

from spectrum_watch import api
from spectrum_watch.client.subscriber import GatewayUnavailableError, RequestRefusedError
from tests.client.test_subscriber_failover import HEADERS, create_subscriber

NOTE = "may have been saved"
NOT_SUBMITTED = httpx.Response(503, headers={api.CHANGE_SUBMITTED_HEADER: "false"})


def send_change(first_outcomes, second_status=400):
    """The first gateway repeats its last outcome, and the second refuses."""

    def handle_request(request):
        if request.method == "GET":
            return httpx.Response(200, headers=HEADERS)
        if request.url.host == "second":
            return httpx.Response(second_status, json={"detail": "no archive"})
        outcome = first_outcomes.pop(0) if len(first_outcomes) > 1 else first_outcomes[0]
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    subscriber = create_subscriber(handle_request, retry_timeout_s=1)
    return subscriber.open_response("PUT", "/v1/retention")


@pytest.mark.parametrize("outcome", [httpx.Response(503), httpx.ReadTimeout("timeout")])
def test_refusal_after_an_unknown_outcome_is_not_final(outcome):
    assert send_change([outcome, httpx.Response(200)]).is_success
    with pytest.raises(GatewayUnavailableError, match=f"no archive.*{NOTE}"):
        send_change([outcome])
    with pytest.raises(RequestRefusedError, match=NOTE):
        send_change([outcome, httpx.Response(401)])


@pytest.mark.parametrize(
    ("outcome", "status"),
    [(NOT_SUBMITTED, 400), (httpx.ConnectError("refused"), 400), (httpx.Response(503), 409)],
)
def test_refusal_is_final_if_nothing_was_submitted_or_the_coordinator_refused(outcome, status):
    with pytest.raises(RequestRefusedError) as refusal:
        send_change([outcome], status)
    assert str(refusal.value) == "http://second: no archive"

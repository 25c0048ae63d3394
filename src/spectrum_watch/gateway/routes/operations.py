"""Cluster status, metrics and health checks."""

import time

from fastapi import APIRouter, Depends, Response
from prometheus_client import CONTENT_TYPE_LATEST

from spectrum_watch.api import FROM_FRAME_HEADER, ClusterStatus, Fleet
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.fleet import build_fleet
from spectrum_watch.gateway.metrics import encode_metrics
from spectrum_watch.gateway.metrics_snapshot import encode_snapshot
from spectrum_watch.gateway.routes.parameters import refuse_parameters
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses
from spectrum_watch.gateway.status import build_status

router = APIRouter(tags=["operations"])
health_router = APIRouter(tags=["operations"])
"""Needs no token, and reveals nothing about the band."""


@router.get(
    "/v1/status",
    responses=describe_responses(ClusterStatus),
    dependencies=[Depends(refuse_parameters)],
)
async def get_status(gateway: CurrentGateway) -> Response:
    """Return the cluster's state as this gateway sees it. Answers even if all else is down."""
    await gateway.receiver_list.load_receivers()
    is_tail_current = await gateway.log.wait_for_tail()
    status = build_status(gateway, time.monotonic())
    status.serving &= is_tail_current
    return JsonResponse(status)


@router.get(
    "/v1/fleet", responses=describe_responses(Fleet), dependencies=[Depends(refuse_parameters)]
)
async def get_fleet(gateway: CurrentGateway) -> Response:
    """Return each receiver's location and state, and the coverage of each region."""
    await gateway.receiver_list.load_receivers()
    return JsonResponse(await build_fleet(gateway, time.monotonic()))


@router.get("/metrics", responses={200: {"content": {"text/plain": {}}}})
async def get_metrics(gateway: CurrentGateway) -> Response:
    """Return the cluster's metrics in the Prometheus text format."""
    await gateway.receiver_list.load_receivers()
    snapshot = await encode_snapshot(gateway, time.monotonic())
    text = await gateway.metrics_pool.call(encode_metrics, snapshot)
    return Response(text, media_type=CONTENT_TYPE_LATEST)


@health_router.head("/healthz", include_in_schema=False)
@health_router.get("/healthz")
async def check_liveness() -> Response:
    """Succeed if the gateway's process responds."""
    return Response("ok\n", media_type="text/plain")


@health_router.head("/readyz", include_in_schema=False)
@health_router.get("/readyz")
async def check_readiness(gateway: CurrentGateway) -> Response:
    """Succeed if the gateway's log is current. `Spectrum-From-Frame` is the first unsaved frame."""
    gateway.log.require_holder()
    headers = {FROM_FRAME_HEADER: str(gateway.log.follower.saved_end_frame)}
    return Response("ok\n", headers=headers, media_type="text/plain")

"""Cluster status for operators."""

import time

from fastapi import APIRouter, Response

from spectrum_watch.api import ClusterStatus, Fleet
from spectrum_watch.gateway.access import CurrentGateway
from spectrum_watch.gateway.routes.responses import JsonResponse, describe_responses
from spectrum_watch.gateway.status import build_fleet, build_status

router = APIRouter(tags=["operations"])


@router.get("/v1/status", responses=describe_responses(ClusterStatus))
async def get_status(gateway: CurrentGateway) -> Response:
    """Return the cluster's state as this gateway sees it. Answers even if all else is down."""
    return JsonResponse(build_status(gateway, time.monotonic()))


@router.get("/v1/fleet", responses=describe_responses(Fleet))
async def get_fleet(gateway: CurrentGateway) -> Response:
    """Return each receiver's location and state, and the coverage of each region."""
    log = gateway.log
    return JsonResponse(build_fleet(log.configuration, log.follower, time.monotonic()))

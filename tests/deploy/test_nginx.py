"""The shipped nginx configuration, before two real gateways with TLS."""

import shutil
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

import httpx
import pytest

from spectrum_watch.cluster.certificates import SHARED_GATEWAY_NAME
from spectrum_watch.configuration import NodeId, Role
from tests.gateway.mock_cluster import ADMIN_TOKEN, READ_TOKEN, MockCluster, wait_until
from tests.ports import reserve_ports

NGINX_PATH = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")
SHIPPED_PATH = Path(__file__).parents[2] / "deploy/nginx.conf"


def write_configuration(directory, mock, port):
    """A gateway's certificate serves as the proxy's public one."""
    text = SHIPPED_PATH.read_text()
    certificate_path = mock.cluster.get_certificate_path(NodeId(Role.GATEWAY, 0))
    for placeholder, value in {
        "10.0.0.5:20000": mock.urls[0].removeprefix("https://"),
        "10.0.0.3:20001": mock.urls[1].removeprefix("https://"),
        "listen 443": f"listen 127.0.0.1:{port}",
        "/etc/nginx/tls/public.crt": certificate_path,
        "/etc/nginx/tls/public.key": certificate_path,
        "/etc/nginx/tls/authority.crt": mock.cluster.authority_path,
    }.items():
        assert placeholder in text
        text = text.replace(placeholder, str(value))
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    temporary = "".join(f"{kind}_temp_path {directory / kind};" for kind in kinds)
    path = directory / "nginx.conf"
    path.write_text(
        f"daemon off; master_process off; pid {directory}/pid; error_log stderr; events {{}}\n"
        f"http {{ access_log off; {temporary}\n{text}}}\n"
    )
    return path


@pytest.fixture
def mock(tmp_path):
    if NGINX_PATH is None:
        pytest.skip("no nginx on PATH")
    with MockCluster(tmp_path, tls=True) as mock:
        mock.log.append([5])
        mock.start_gateways(0, 1)
        yield mock


@pytest.fixture
def client(tmp_path, mock):
    def is_listening():
        assert proxy.poll() is None
        with suppress(httpx.TransportError):
            return client.get("/healthz")

    port, context = reserve_ports(), ssl.create_default_context(cafile=mock.cluster.authority_path)
    proxy = subprocess.Popen([NGINX_PATH, "-c", write_configuration(tmp_path, mock, port)])
    options = {"verify": context, "trust_env": False, "timeout": 30}
    try:
        with httpx.Client(base_url=f"https://127.0.0.1:{port}", **options) as client:
            wait_until(is_listening)
            yield client
    finally:
        proxy.kill()
        proxy.wait()


def test_proxy_verifies_both_gateways_streams_and_fails_over(mock, client):
    assert f"proxy_ssl_name {SHARED_GATEWAY_NAME};" in SHIPPED_PATH.read_text()
    assert client.get("/v1/status").status_code == 401
    client.headers["authorization"] = f"Bearer {READ_TOKEN}"
    assert {client.get("/v1/status").json()["gateway"] for _ in range(4)} == {0, 1}
    with client.stream("GET", "/v1/maps/stream") as response:
        frame = mock.log.append([6]).frame
        assert next(response.iter_lines()) == f"id: {frame}"
    rows = "".join(f"{number},{'x' * 100},101e6,102e6\n" for number in range(20_000))
    headers = {"authorization": f"Bearer {ADMIN_TOKEN}"}
    content = "id,licensee,low_hz,high_hz\n" + rows  # Over nginx's default limit of 1 MiB.
    response = client.put("/v1/licences", content=content, headers=headers)
    assert response.json().get("licence_count") == 20_000, response.text
    mock.gateways[0].kill()
    mock.gateways[0].wait()
    assert {client.get("/v1/status").json()["gateway"] for _ in range(4)} == {1}

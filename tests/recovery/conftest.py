import pytest

from tests.recovery.support import Band


@pytest.fixture(scope="session")
def band():
    return Band(64, 32, 256)


@pytest.fixture(scope="session")
def large_band():
    return Band(300, 32, 1024)

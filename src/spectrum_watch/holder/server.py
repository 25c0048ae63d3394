"""Runs a holder on its data directory."""

import signal
import time
from contextlib import closing
from random import SystemRandom

from spectrum_watch.configuration import Cluster, NodeId, Role
from spectrum_watch.errors import InputError
from spectrum_watch.holder.machine import Holder
from spectrum_watch.holder.store import DATABASE_NAME, SqliteStore, StoreError, get_genesis
from spectrum_watch.signatures import load_signer
from spectrum_watch.transport.server import Server


def run_holder(cluster: Cluster, node: NodeId) -> None:
    """Serve until SIGTERM."""
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)  # A file size limit is one more full disk.
    configuration = cluster.configuration
    path = cluster.get_data_directory(node) / DATABASE_NAME
    # Holders write the same pages, so equal intervals would checkpoint all of them at once.
    checkpoint_pages = 256 + 37 * node.number
    signer = load_signer(cluster.get_certificate_path(node))
    if signer and signer.identity.holder_count != len(configuration.holders):
        signer = None
    try:
        with closing(SqliteStore(path, get_genesis(configuration), checkpoint_pages)) as store:
            machine = Holder(configuration, node, store, time.time, SystemRandom(), signer)
            peers = configuration.list_nodes(Role.HOLDER)[: node.number]
            Server(cluster, node, machine, dial=peers, listen=True).run()
    except StoreError as error:
        raise InputError(f"cannot open {path}: {error}") from None

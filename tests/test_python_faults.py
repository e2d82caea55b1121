"""The Python client on real peers, after a fork, after a restore and on a slow line."""

import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from conftest import BINARY, Cluster, running
from retract import Client, ClusterBehind, Refused


@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_forked_workers_each_read_the_document_that_they_ask_for(cluster: Cluster) -> None:
    client = Client(cluster.urls[0], cluster.token("ann"), patience=5)
    docs = [client.create("Terms", str(number)) for number in range(30)]

    def read_all() -> None:
        assert [doc.read().text for doc in docs] == [str(number) for number in range(30)]

    workers = [multiprocessing.get_context("fork").Process(target=read_all, daemon=True) for _ in range(4)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join(60)
    assert [worker.exitcode for worker in workers] == [0] * 4


def test_a_handle_that_is_ahead_of_a_restored_cluster_is_told_so_whatever_it_asks(
    cluster: Cluster, tmp_path: Path
) -> None:
    token, folder = cluster.token("ann"), tmp_path / "restored"
    id = Client(cluster.urls[0], token).create("Terms", "Pay within 30 days.").id
    subprocess.check_output([BINARY, "backup", "--dir", tmp_path / "peer0", tmp_path / "backup"])
    subprocess.check_output([BINARY, "restore", "--dir", folder / "peer0", tmp_path / "backup"])
    shutil.copy(cluster.key_file, folder)
    with running(folder) as restored:
        client = Client([cluster.urls[0], restored.urls[0]], token)
        doc, newer = client.document(id), client.create("Newer")
        run = doc.run("Lengthen")
        version = run.replace("30", "60").version
        with pytest.raises(Refused) as no_clause:
            doc.clause("9")
        assert not isinstance(no_clause.value, ClusterBehind)
        for pid in cluster.pids:
            os.kill(pid, signal.SIGKILL)

        calls: list[Callable[[], object]] = [
            doc.read,
            lambda: list(doc.runs()),
            lambda: doc.run("More"),
            lambda: run.replace("60", "45"),
            newer.read,
        ]
        with ThreadPoolExecutor(len(calls)) as pool:
            errors = [call.exception() for call in list(map(pool.submit, calls))]
        assert [type(error) for error in errors] == [ClusterBehind] * len(calls)
        assert isinstance(errors[0], ClusterBehind)
        assert (errors[0].code, errors[0].written) == ("missing_changes", version)
        assert client.document(id).read().text == "Pay within 30 days."


@contextmanager
def far_away(url: str) -> Iterator[tuple[str, list[bytes]]]:
    """The URL of a relay to a peer, with round trips of 2 s, and what it has passed on there."""
    asked: list[bytes] = []

    def pump(source: socket.socket, sink: socket.socket, log: list[bytes], delay: float) -> None:
        with suppress(OSError), sink:
            while data := source.recv(1 << 16):
                log.append(data)
                time.sleep(delay)
                sink.sendall(data)

    def serve(listener: socket.socket) -> None:
        with suppress(OSError):
            while near := listener.accept()[0]:
                far = socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])))
                for way in (near, far, asked, 2), (far, near, [], 0):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, args=[listener], daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", asked


def test_a_far_client_learns_its_distance_and_stops_giving_healthy_peers_up(cluster: Cluster) -> None:
    with far_away(cluster.urls[0]) as (first, asked), far_away(cluster.urls[1]) as (second, _):
        client = Client([first, second], cluster.token("ann"))
        for _ in range(3):
            assert list(client.documents()) == []
    assert sum(data.startswith(b"GET /v1/docs") for data in asked) == 1


def test_edits_and_reverts_go_on_where_no_other_peer_is_in_reach(cluster: Cluster) -> None:
    doc = Client(cluster.urls, cluster.token("ada"), accept_unsaved=True).create("Terms", "Pay in 30 days.")
    cluster.freeze(first=1)
    run = doc.run("Lengthen")
    assert not run.replace("30", "60").saved
    revert = doc.revert(run.id)
    assert (revert.saved, revert.changed) == (False, True)
    for pid in cluster.pids[1:]:
        os.kill(pid, signal.SIGCONT)
    elsewhere = Client(cluster.urls[1], cluster.token("ada")).document(doc.id)
    assert elsewhere.read(revert.version).text == "Pay in 30 days."
    assert [each.revert for each in elsewhere.reverts()] == [revert.revert]

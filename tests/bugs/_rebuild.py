"""For scripts about a rebuild in which one of the new servers dies."""

from _cluster import init, safe, server
from _peers import need, run, token


def back_up(peers, n: int) -> str:
    safe(peers[0], len(peers))
    file = peers[n]["dir"] + ".backup"
    need(run("backup", "--dir", peers[n]["dir"], file).returncode == 0, "no backup")
    return file


def restore(peer, *files):
    need(run("restore", "--dir", peer["dir"], *files).returncode == 0, "no restore")


def new_cluster(n: int):
    """Four servers under a new key, a person's token and an admin's."""
    key = init(f"key-{n}")
    return [server(n + i, key=key) for i in (1, 2, 3, 4)], token("eve", key=key), token("ops", "admin", key=key)

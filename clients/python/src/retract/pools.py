"""Connections to peers: straight, or through the proxy that the environment names."""

import re
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies, proxy_bypass

import urllib3

THIS_MACHINE = re.compile(r"localhost|127(\.\d+){3}|::1")


class Pools:
    def __init__(self, ca_file: str | None) -> None:
        self._ca_file = ca_file
        self._straight = urllib3.PoolManager(maxsize=8, retries=False, ca_certs=ca_file)
        self._by_peer: dict[str, urllib3.PoolManager] = {}

    def to(self, peer: str) -> urllib3.PoolManager:
        return self._by_peer.get(peer) or self._by_peer.setdefault(peer, self._choose(peer))

    def clear(self) -> None:
        for pool in list(self._by_peer.values()):
            pool.clear()

    def _choose(self, peer: str) -> urllib3.PoolManager:
        """Only `https` goes through the proxy, which could read the token in any other request."""
        url, proxy = urlsplit(peer), getproxies().get("https")
        if not proxy or url.scheme != "https" or THIS_MACHINE.fullmatch(url.hostname or "") or proxy_bypass(url.netloc):
            return self._straight
        address = urllib3.util.parse_url(proxy if "://" in proxy else f"http://{proxy}")
        headers = urllib3.make_headers(proxy_basic_auth=address.auth and unquote(address.auth))
        return urllib3.ProxyManager(
            address._replace(auth=None).url, proxy_headers=headers, maxsize=8, retries=False, ca_certs=self._ca_file
        )

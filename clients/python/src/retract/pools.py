"""Connections to peers: straight, or through the proxy that the environment names."""

from ipaddress import ip_address, ip_network
from urllib.parse import unquote, urlsplit
from urllib.request import getproxies, proxy_bypass

import urllib3

THIS_MACHINE = "localhost,127.0.0.0/8,::1"


def spares(no_proxy: str, peer: str) -> bool:
    """Libraries differ on `NO_PROXY`, so clients/no_proxy.json fixes its rule."""
    url = urlsplit(peer)
    entries = f"{THIS_MACHINE},{no_proxy}".lower().replace(",", " ").split()
    names = (entry.removesuffix(f":{url.port or 443}").strip("[]") for entry in entries)
    return any(name == "*" or _holds(name, url.hostname or "") for name in names)


def _holds(name: str, host: str) -> bool:
    try:
        address = ip_address(host)
    except ValueError:
        return f".{host}".endswith(f".{name.lstrip('*.')}")
    try:
        return address in ip_network(name, strict=False)
    except ValueError:
        return False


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
        # The last is for a proxy in the system's own settings.
        if not proxy or url.scheme != "https" or spares(getproxies().get("no", ""), peer) or proxy_bypass(url.netloc):
            return self._straight
        address = urllib3.util.parse_url(proxy if "://" in proxy else f"http://{proxy}")
        headers = urllib3.make_headers(proxy_basic_auth=address.auth and unquote(address.auth))
        return urllib3.ProxyManager(
            address._replace(auth=None).url, proxy_headers=headers, maxsize=8, retries=False, ca_certs=self._ca_file
        )

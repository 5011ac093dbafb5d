"""Parses, resolves and listens on addresses, whose host is a name or an IPv4 or IPv6 address."""

import ipaddress
import re
import socket
from contextlib import ExitStack, suppress

from orbital_rebalancer.base.errors import InputError

Address = tuple[str, int]

_ADDRESS_PATTERN = re.compile(r"(?:\[([0-9a-f:.]+)\]|([a-z0-9][a-z0-9._-]*))(?::([0-9]{1,5}))?")


def parse_address(text: str, default_port: int, option_name: str) -> Address:
    """Parse `HOST[:PORT]`. An IPv6 address needs brackets only before a port."""
    normalized_text = text.strip().lower()
    if is_ip_address(normalized_text) and "%" not in normalized_text:
        return normalized_text, default_port
    match = _ADDRESS_PATTERN.fullmatch(normalized_text)
    if match is None or (match[1] and not is_ip_address(match[1])):
        raise InputError(
            f"{option_name} {text!r}: expected a host name, an IPv4 address or an [IPv6 address] "
            "without a zone, then [:PORT]"
        )
    return match[1] or match[2], int(match[3] or default_port)


def format_address(host: str, port: int) -> str:
    """Return `HOST:PORT` as a URL contains it."""
    return f"[{host}]:{port}" if get_address_family(host) == socket.AF_INET6 else f"{host}:{port}"


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def is_loopback(host: str) -> bool:
    """Return whether `host` is `localhost` or a loopback address. No name is resolved."""
    return ipaddress.ip_address(host).is_loopback if is_ip_address(host) else host == "localhost"


def get_address_family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def resolve_host(host: str, option_name: str) -> str:
    """Return the first IPv4 address of host, or else its first IPv6 address."""
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        raise InputError(f"{option_name}: cannot resolve the host {host!r}: {error}") from error
    return str(min(results, key=lambda result: result[0] != socket.AF_INET)[4][0])


def get_wildcard_host() -> str:
    """Return the address that listens on every interface, in both IP versions if possible."""
    return "::" if socket.has_dualstack_ipv6() else "0.0.0.0"


def _listen_on_free_port(host: str, backlog: int) -> socket.socket:
    """With SO_REUSEADDR set earlier, Linux scans 7,000 used ports for each further listener."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.socket(get_address_family(host)))
        listener.bind((host, 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.listen(backlog)
        stack.pop_all()
    return listener


def create_listener(address: Address, backlog: int | None = None) -> socket.socket:
    """Return a listening socket. The host of address is an IP address."""
    host = address[0]
    if address[1] == 0:
        with suppress(OSError):  # Only ports of closed connections may be left.
            return _listen_on_free_port(host, backlog or socket.SOMAXCONN)
    return socket.create_server(
        address, family=get_address_family(host), backlog=backlog, dualstack_ipv6=host == "::"
    )

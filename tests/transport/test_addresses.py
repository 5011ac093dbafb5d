import socket

import pytest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.transport.addresses import format_address, parse_address, resolve_host


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("alpha", "alpha:7"),
        (" Node_1.Example.ORG.:80 ", "node_1.example.org.:80"),
        ("127.0.0.2:80", "127.0.0.2:80"),
        ("::1", "[::1]:7"),
        ("[::1]", "[::1]:7"),
        ("[2001:DB8::1]:80", "[2001:db8::1]:80"),
    ],
)
def test_every_form_of_address_is_parsed(text, expected):
    assert format_address(*parse_address(text, 7, "--hosts")) == expected


@pytest.mark.parametrize("text", ["", ":80", "a:b", "[a]", "[::1", "fe80::1%eth0", "user@alpha"])
def test_malformed_address_names_its_option(text):
    with pytest.raises(InputError, match=r"--hosts .*expected a host name"):
        parse_address(text, 7, "--hosts")


def test_name_with_both_ip_versions_resolves_to_its_first_ipv4_address(monkeypatch):
    addresses = [
        (socket.AF_INET6, "::1"),
        (socket.AF_INET, "127.0.0.3"),
        (socket.AF_INET, "127.0.0.2"),
    ]
    results = [(family, socket.SOCK_STREAM, 0, "", (host, 0)) for family, host in addresses]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: results)
    assert resolve_host("alpha", "--hosts") == "127.0.0.3"

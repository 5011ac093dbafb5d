import asyncio
import ssl
import stat
from contextlib import suppress

import pytest
from cryptography import x509

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.transport.credentials import (
    SECRET_VARIABLE,
    derive_credentials,
    read_secret,
)

SECRET = "0123456789abcdef"


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    return derive_credentials(SECRET, tmp_path_factory.mktemp("server"), ["a.invalid"])


def receive_greeting(server_context, client_context):
    async def send_greeting(_, writer):
        writer.write(b"hello")
        writer.close()

    async def connect():
        listener = await asyncio.start_server(send_greeting, "127.0.0.1", 0, ssl=server_context)
        async with listener:
            address = listener.sockets[0].getsockname()
            with suppress(OSError):
                reader, writer = await asyncio.open_connection(*address, ssl=client_context)
                try:
                    return await reader.read(5)
                finally:
                    writer.transport.abort()
        return b""

    return asyncio.run(connect())


def test_hosts_with_one_secret_authenticate_each_other(server, tmp_path):
    client_context = derive_credentials(SECRET, tmp_path).client_context()
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT
    assert receive_greeting(server.server_context(), client_context) == b"hello"


def test_each_side_refuses_another_secret(server, tmp_path):
    other = derive_credentials(SECRET + "x", tmp_path)
    client_context, server_context = other.client_context(), other.server_context()
    client_context.load_verify_locations(server.ca_path)
    server_context.load_verify_locations(server.ca_path)
    assert receive_greeting(server.server_context(), client_context) == b""
    assert receive_greeting(server_context, server.client_context()) == b""


def test_client_without_a_certificate_is_refused(server):
    context = ssl.create_default_context(cafile=server.ca_path)
    assert receive_greeting(server.server_context(), context) == b""


def test_files_are_private_and_valid_at_any_clock(server):
    assert {stat.S_IMODE(p.stat().st_mode) for p in server.ca_path.parent.iterdir()} == {0o600}
    for path in (server.ca_path, server.certificate_path):
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        assert certificate.not_valid_before_utc.year == 1970
        assert certificate.not_valid_after_utc.year == 9999


def test_short_secret_is_refused(tmp_path):
    with pytest.raises(InputError, match="15 characters"):
        derive_credentials(SECRET[1:], tmp_path)


def test_secret_file_overrides_the_environment(tmp_path, monkeypatch):
    path = tmp_path / "secret"
    monkeypatch.delenv(SECRET_VARIABLE, raising=False)
    assert read_secret() is None
    monkeypatch.setenv(SECRET_VARIABLE, "from the environment")
    assert read_secret() == "from the environment"
    with pytest.raises(InputError, match="cannot read the secret"):
        read_secret(path)
    path.write_bytes(b"from the file\r\n")
    assert read_secret(path) == "from the file"

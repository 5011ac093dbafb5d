"""Deterministic keys and X.509 certificates for storage.credentials."""

import ipaddress
from collections.abc import Sequence
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.kdf.scrypt import Scrypt
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

# Hosts exchange nothing, so the salt is a constant. Changing it changes every authority.
_SALT = b"orbital-rebalancer credentials 1"
_KEY_MATERIAL_BYTES = 48
_AUTHORITY_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "orbital-rebalancer CA")])
_HOST_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "orbital-rebalancer host")])


def build_pem_files(secret: str, host_names: Sequence[str]) -> tuple[bytes, bytes, bytes]:
    """Return the authority's certificate, a host certificate and the host's private key."""
    scrypt = Scrypt(_SALT, length=2 * _KEY_MATERIAL_BYTES, n=2**16, r=8, p=1)
    material = scrypt.derive(secret.encode(errors="surrogateescape"))
    authority_key = _derive_key(material[:_KEY_MATERIAL_BYTES])
    host_key = _derive_key(material[_KEY_MATERIAL_BYTES:])
    authority = _start_certificate(_AUTHORITY_NAME, authority_key, is_authority=True)
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    host = (
        _start_certificate(_HOST_NAME, host_key, is_authority=False)
        .add_extension(x509.SubjectAlternativeName(map(_parse_name, host_names)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
        .add_extension(issuer, critical=False)
    )
    pem = serialization.Encoding.PEM
    return (
        authority.sign(authority_key, hashes.SHA256()).public_bytes(pem),
        host.sign(authority_key, hashes.SHA256()).public_bytes(pem),
        host_key.private_bytes(
            pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        ),
    )


def _derive_key(material: bytes) -> ec.EllipticCurvePrivateKey:
    # 128 bits more than the group order make the bias of the reduction negligible.
    curve = ec.SECP256R1()
    return ec.derive_private_key(int.from_bytes(material) % (curve.group_order - 1) + 1, curve)


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_AUTHORITY_NAME)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        # Valid whatever a host's clock says: an expiry would not revoke the secret anyway.
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC))
        .add_extension(x509.BasicConstraints(is_authority, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _parse_name(host_name: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host_name))
    except ValueError:
        return x509.DNSName(host_name.removesuffix("."))

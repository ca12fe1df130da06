"""Records in plaintext what a test's own member sends to the test's own cluster, using the keys of both."""

import asyncio
import contextlib
import datetime
import ssl
import threading
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization


class RecordingProxy:
    """An HTTP CONNECT proxy on loopback that terminates TLS. It sets itself as the member's proxy."""

    def __init__(self, coordinator_identity_path: Path, member_directory: Path) -> None:
        self.sent_chunks: list[bytes] = []
        self._server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._server_context.load_cert_chain(coordinator_identity_path)
        self._client_context = ssl.create_default_context(cafile=coordinator_identity_path.with_name("authority.pem"))
        key_path, certificate_path = member_directory / "member.key", member_directory.with_suffix(".pem")
        certificate_path.write_bytes(create_certificate(key_path))
        self._client_context.load_cert_chain(certificate_path, key_path)
        self._config_path = member_directory / "member.toml"
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)

    def __enter__(self) -> "RecordingProxy":
        self._server = self._loop.run_until_complete(asyncio.start_server(self._serve_tunnel, "127.0.0.1"))
        proxy_line = f"proxy = 'http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}'"
        self._config_path.write_text(self._config_path.read_text().replace("proxy = ''", proxy_line))
        self._thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._server.close()
        if tasks := asyncio.all_tasks(self._loop):
            self._loop.run_until_complete(asyncio.wait(tasks, timeout=5))
        self._loop.close()

    async def _serve_tunnel(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        request = await reader.readuntil(b"\r\n\r\n")
        self.sent_chunks.append(request)
        host, port = request.split()[1].decode().split(":")
        assert host == "127.0.0.1"
        upstream_reader, upstream_writer = await asyncio.open_connection(host, port, ssl=self._client_context)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await writer.start_tls(self._server_context)
        await asyncio.gather(
            copy_stream(reader, upstream_writer, self.sent_chunks), copy_stream(upstream_reader, writer, [])
        )


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, chunks: list[bytes]) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while chunk := await reader.read(1 << 20):
            chunks.append(chunk)
            writer.write(chunk)


def create_certificate(key_path: Path) -> bytes:
    key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    name, now = x509.Name.from_rfc4514_string("CN=member"), datetime.datetime.now(datetime.UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now + datetime.timedelta(days=1))
    return builder.sign(key, None).public_bytes(serialization.Encoding.PEM)

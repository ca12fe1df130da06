"""One member's link: an HTTP CONNECT proxy on loopback whose connections share one speed, uploads and downloads too."""

import contextlib
import math
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing.sharedctypes import RawValue

BYTES_PER_MEGABIT = 125_000
# Connections take turns in packets of this transfer time, so that a download does not hold back a heartbeat.
PACKET_SECONDS, LARGEST_MESSAGE_BYTES = 0.02, 1 << 20
# Bytes that arrive within LATENCY_SECONDS are one message.
LATENCY_SECONDS = 0.01
# The largest messages that do not grow with the adapter: a handshake, and the manifest of 400 members.
UNSCALED_UPLOAD_BYTES, UNSCALED_DOWNLOAD_BYTES = 4096, 30_000


class Link(ThreadingHTTPServer):
    """Serves in the background. `mbit.value` may be changed at any time, also by a forked process.

    Each byte of a larger message counts `scale` times, as if the adapter were that many times larger.
    """

    def __init__(self, scale: float) -> None:
        super().__init__(("127.0.0.1", 0), _TunnelHandler)
        self.mbit, self._scale = RawValue("d", math.inf), scale
        self._lock, self._idle_time = threading.Lock(), 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, unscaled_bytes: int) -> None:
        """Copies until either side closes its connection."""
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while source.recv(1, socket.MSG_PEEK):
                time.sleep(LATENCY_SECONDS)
                message = source.recv(LARGEST_MESSAGE_BYTES)
                self._send_message(message, destination, self._scale if len(message) > unscaled_bytes else 1)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def _send_message(self, message: bytes, destination: socket.socket, scale: float) -> None:
        bytes_per_second = self.mbit.value * BYTES_PER_MEGABIT / scale
        packet_size = math.ceil(min(bytes_per_second * PACKET_SECONDS, len(message)))
        for start in range(0, len(message), packet_size):
            packet = message[start : start + packet_size]
            with self._lock:
                start_time = max(self._idle_time, time.monotonic() - PACKET_SECONDS)
                end_time = self._idle_time = start_time + len(packet) / bytes_per_second
            time.sleep(max(0, end_time - time.monotonic()))
            destination.sendall(packet)


class _TunnelHandler(BaseHTTPRequestHandler):
    server: Link

    def do_CONNECT(self) -> None:
        host, _, port = self.path.rpartition(":")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as upstream:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(
                target=self.server.forward_bytes, args=(self.connection, upstream, UNSCALED_UPLOAD_BYTES), daemon=True
            ).start()
            self.server.forward_bytes(upstream, self.connection, UNSCALED_DOWNLOAD_BYTES)

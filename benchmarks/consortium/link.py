"""One member's link: an HTTP CONNECT proxy on loopback whose connections share one speed, uploads and downloads too."""

import contextlib
import math
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

BYTES_PER_MEGABIT = 125_000
# Connections take turns in packets of this transfer time, so that a download does not hold back a heartbeat.
PACKET_SECONDS, LARGEST_PACKET_BYTES = 0.02, 1 << 20


class Link(ThreadingHTTPServer):
    """Serves in the background. `mbit` may be changed at any time."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), _TunnelHandler)
        self.mbit = math.inf
        self._lock, self._idle_time = threading.Lock(), 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        """Copies until either side closes its connection."""
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while packet := source.recv(int(min(self.mbit * BYTES_PER_MEGABIT * PACKET_SECONDS, LARGEST_PACKET_BYTES))):
                with self._lock:
                    start_time = max(self._idle_time, time.monotonic() - PACKET_SECONDS)
                    end_time = self._idle_time = start_time + len(packet) / (self.mbit * BYTES_PER_MEGABIT)
                time.sleep(max(0, end_time - time.monotonic()))
                destination.sendall(packet)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


class _TunnelHandler(BaseHTTPRequestHandler):
    server: Link

    def do_CONNECT(self) -> None:
        host, _, port = self.path.rpartition(":")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as upstream:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            threading.Thread(target=self.server.forward_bytes, args=(self.connection, upstream), daemon=True).start()
            self.server.forward_bytes(upstream, self.connection)

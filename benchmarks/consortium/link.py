"""One member's link: an HTTP CONNECT proxy on loopback whose connections share one speed, uploads and downloads too."""

import contextlib
import math
import select
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from supervise import append_event

BYTES_PER_MEGABIT = 125_000
# Connections take turns in packets of this transfer time, so that a download does not hold back a heartbeat.
PACKET_SECONDS, LARGEST_MESSAGE_BYTES = 0.04, 1 << 20
# Bytes that arrive within LATENCY_SECONDS are one message.
LATENCY_SECONDS = 0.01
# The largest message that does not grow with the adapter, such as a view, and the headers of a larger one.
UNSCALED_MESSAGE_BYTES, HEADER_BYTES = 4096, 300


class Link(ThreadingHTTPServer):
    """Serves in the background, and logs each message above UNSCALED_MESSAGE_BYTES as an `upload` or a `download`.

    Each byte of such a message's body counts `scale` times, as if the adapter were that many times larger.
    """

    def __init__(self, mbit: float, scale: float, output_directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), _TunnelHandler)
        self._bytes_per_second, self._scale, self._output_directory = mbit * BYTES_PER_MEGABIT, scale, output_directory
        self._lock, self._idle_time = threading.Lock(), 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, direction: str) -> None:
        """Copies until either side closes its connection."""
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # A full-size upload does not fit into the socket's buffer, so it ends when the agent cancels it.
        cancellation = select.poll()
        if direction == "upload":
            cancellation.register(source, select.POLLRDHUP)
        with contextlib.suppress(OSError):
            while source.recv(1, socket.MSG_PEEK):
                start_time = time.time()
                time.sleep(LATENCY_SECONDS)
                message = source.recv(LARGEST_MESSAGE_BYTES)
                if len(message) <= UNSCALED_MESSAGE_BYTES:
                    self._send_packet(message, destination, self._bytes_per_second)
                    continue
                scale = self._scale - (self._scale - 1) * HEADER_BYTES / len(message)
                packet_size, sent_size = math.ceil(self._bytes_per_second / scale * PACKET_SECONDS), 0
                try:
                    while sent_size < len(message):
                        if cancellation.poll(0):
                            raise ConnectionAbortedError
                        packet = message[sent_size : sent_size + packet_size]
                        self._send_packet(packet, destination, self._bytes_per_second / scale)
                        sent_size += len(packet)
                finally:
                    fields = {"seconds": round(time.time() - start_time, 3), "is_complete": sent_size == len(message)}
                    append_event(self._output_directory, direction, bytes=sent_size, **fields)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def _send_packet(self, packet: bytes, destination: socket.socket, bytes_per_second: float) -> None:
        with self._lock:
            # A late wake-up is compensated.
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
            upload_arguments = self.connection, upstream, "upload"
            threading.Thread(target=self.server.forward_bytes, args=upload_arguments, daemon=True).start()
            self.server.forward_bytes(upstream, self.connection, "download")

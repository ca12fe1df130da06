"""The part of S3 that a scan uses, for one bucket on the loopback interface."""

import contextlib
import hashlib
import http.server
import threading
import urllib.parse
from xml.sax.saxutils import escape

PAGE_LENGTH = 3


class RequestHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        key, query = urllib.parse.unquote(url.path).partition("/bucket/")[2], dict(urllib.parse.parse_qsl(url.query))
        self.server.is_responsive.wait()
        if self.server.is_denied or key in self.server.denied_keys:
            self.send_content(403, b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
        elif key in self.server.failing_keys and self.command == "GET":
            self.send_content(400, b"<Error><Code>InvalidRequest</Code><Message>Invalid</Message></Error>")
        elif "list-type" in query:
            self.server.listed_prefixes.append(prefix := query.get("prefix", ""))
            self.send_content(200, self.format_listing(prefix, query.get("continuation-token", "")))
        elif (content := self.server.objects.get(key)) is None:
            self.send_content(404, b"<Error><Code>NoSuchKey</Code></Error>")
        else:
            first, last = self.headers.get("Range", f"0-{len(content)}").removeprefix("bytes=").split("-")
            self.send_content(200, content[int(first) : int(last) + 1], hashlib.sha256(content).hexdigest())

    do_HEAD = do_GET

    def format_listing(self, prefix, previous_key):
        objects = dict(self.server.objects)
        keys = sorted(key for key in objects if key.startswith(prefix) and key > previous_key)
        parts = [
            f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size>"
            f"<ETag>{hashlib.sha256(objects[key]).hexdigest()}</ETag></Contents>"
            for key in keys[:PAGE_LENGTH]
        ]
        if len(keys) > PAGE_LENGTH:
            token = escape(keys[PAGE_LENGTH - 1])
            parts.append(f"<IsTruncated>true</IsTruncated><NextContinuationToken>{token}</NextContinuationToken>")
        parts.append(f"<KeyCount>{len(keys[:PAGE_LENGTH])}</KeyCount>")
        return f"<ListBucketResult>{''.join(parts)}</ListBucketResult>".encode()

    def send_content(self, status, content, version=""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.send_header("ETag", version)
        self.end_headers()
        self.wfile.write(content if self.command == "GET" else b"")

    def log_message(self, *values):
        pass


@contextlib.contextmanager
def start_s3_server(directory):
    """`environment` has dummy credentials, and keeps a client from other hosts and from the user's configuration."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        server.objects, server.denied_keys, server.is_denied = {}, set(), False
        server.listed_prefixes, server.is_responsive = [], threading.Event()
        server.failing_keys = set()
        server.is_responsive.set()
        server.environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": str(directory / "absent"),
            "AWS_SHARED_CREDENTIALS_FILE": str(directory / "absent"),
            "NO_PROXY": "127.0.0.1",
            "no_proxy": "127.0.0.1",
        }
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()

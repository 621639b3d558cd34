# mypy: disable-error-code="assignment, attr-defined"
"""A small S3 bucket in memory, on loopback, that can be slow or fail. It takes any signature."""

import email.utils
import hashlib
import http.server
import threading
import time
import urllib.parse
from xml.sax.saxutils import escape


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def reply(self, code, body=b"", **headers):
        head = {"Content-Length": len(body), "Last-Modified": email.utils.formatdate(usegmt=True), "ETag": f'"{hashlib.md5(body).hexdigest()}"'} | {k.replace("_", "-"): x for k, x in headers.items()}
        try:
            self.wfile.write(f"HTTP/1.1 {code} X\r\n".encode() + "".join(f"{k}: {x}\r\n" for k, x in head.items()).encode() + b"\r\n" + body)
        except OSError:
            self.close_connection = True

    def error(self, status, code):
        self.reply(status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode(), Content_Type="application/xml")

    def serve(self):
        bucket, url = self.server, urllib.parse.urlsplit(self.path)
        key, query = urllib.parse.unquote(url.path).split("/", 2)[2:], dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        key, body = key[0] if key else "", self.rfile.read(int(self.headers.get("Content-Length", 0)))
        bucket.requests.append((time.time(), self.command, key or query.get("prefix", "")))
        time.sleep(bucket.delay)
        if fault := bucket.fault(self.command, key or query.get("prefix", "")):
            return self.error(*fault)
        if self.command == "PUT":
            if self.headers.get("X-Amz-Content-Sha256", "").startswith("STREAMING"):
                rest, body = body, b""
                while size := int(rest.split(b"\r\n", 1)[0].split(b";")[0], 16):
                    rest = rest.split(b"\r\n", 1)[1]
                    body, rest = body + rest[:size], rest[size + 2 :]
            bucket.objects[key] = body
            return self.reply(200)
        if not key:
            names = sorted(k for k in list(bucket.objects) if k.startswith(query.get("prefix", "")) and k > query.get("continuation-token", ""))
            page, more = names[: bucket.page], len(names) > bucket.page
            rows = "".join(f"<Contents><Key>{escape(k)}</Key><Size>1</Size></Contents>" for k in page)
            return self.reply(
                200,
                (
                    f"<ListBucketResult><IsTruncated>{str(more).lower()}</IsTruncated>{rows}" + (f"<NextContinuationToken>{page[-1]}</NextContinuationToken>" if more else "") + "</ListBucketResult>"
                ).encode(),
            )
        if (content := bucket.objects.get(key)) is None:
            return self.error(404, "NoSuchKey")
        first, last = map(int, self.headers.get("Range", f"bytes=0-{len(content)}")[6:].split("-"))
        if first >= len(content):
            return self.error(416, "InvalidRange")
        self.reply(206, content[first : last + 1], Content_Range=f"bytes {first}-{min(last, len(content) - 1)}/{len(content)}")

    do_GET = do_PUT = serve


class Bucket(http.server.ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 256

    def __init__(self, host, port):
        super().__init__((host, port), Handler)
        self.objects, self.requests, self.delay, self.page, self.fault = {}, [], 0, 1000, lambda method, key: None
        self.s3 = {"endpoint": f"http://{host}:{port}", "bucket": "claims", "access_key": "made-up", "secret_key": "made-up-too"}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

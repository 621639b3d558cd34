# mypy: disable-error-code="dict-item, var-annotated"
"""A model server and a web proxy on loopback. It forwards nothing."""

import http.server
import json
import re
import threading
import time


class Mock:
    def __init__(self, port, key="secret-key"):
        self.port, self.key = port, key
        self.pages = {}  # the end of an address -> (status, content type, body)
        self.model_status = {}  # a model's name -> the HTTP status that it fails with
        self.calls, self.fetches, self.last = 0, 0, None
        mock = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *a):
                pass

            def reply(self, status, kind, body):
                body = body.encode()
                self.send_response(status)
                self.send_header("Content-Type", kind)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_CONNECT(self):
                self.reply(403, "text/plain", "no tunnels")

            def do_GET(self):
                mock.fetches += 1
                for end, page in list(mock.pages.items()):
                    if self.path.endswith(end):
                        return self.reply(*page)
                self.reply(404, "text/plain", "not found")

            def do_POST(self):
                request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if self.path == "/control":
                    mock.model_status = request.get("model_status", mock.model_status)
                    mock.pages.update({k: tuple(v) for k, v in request.get("pages", {}).items()})
                    return self.reply(200, "application/json", json.dumps({"calls": mock.calls, "fetches": mock.fetches, "last": mock.last}))
                mock.calls += 1
                mock.last = request
                status = mock.model_status.get(request.get("model"))
                if self.headers.get("Authorization") != "Bearer " + mock.key:
                    status = 401
                if status:
                    return self.reply(status, "application/json", json.dumps({"error": {"message": "refused by the mock"}}))
                text = json.dumps(request["messages"], ensure_ascii=False)
                found = re.search(r"The port closed (?:on|in) (\S+) for (\d+) hours\.", text)
                said = {"answer": "not_reported", "quote": ""}
                if found:
                    said = {"answer": {"closed": True, "began": found[1], "hours": int(found[2])}, "quote": found[0]}
                self.reply(
                    200,
                    "application/json",
                    json.dumps(
                        {
                            "id": "1",
                            "object": "chat.completion",
                            "model": request.get("model"),
                            "choices": [{"index": 0, "finish_reason": "stop", "message": {"role": "assistant", "content": json.dumps(said)}}],
                            "usage": {"prompt_tokens": len(text) // 4, "completion_tokens": 40, "total_tokens": len(text) // 4 + 40},
                        }
                    ),
                )

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        self.server.daemon_threads = True
        self.server.handle_error = lambda *a: None
        threading.Thread(target=self.server.serve_forever, daemon=True).start()


def article(sentence):
    return (
        200,
        "text/html; charset=utf-8",
        "<!doctype html><html><head><title>Port news</title></head><body><article><h1>Port news</h1><p>"
        + sentence
        + " The harbour master thanked the crews for their patience, and said that ships are moving again.</p></article></body></html>",
    )


if __name__ == "__main__":
    import sys

    m = Mock(int(sys.argv[1]))
    m.pages["/port/kessa/latest"] = article("The port closed on 2025-06-01T10:00:00Z for 53 hours.")
    time.sleep(4000)

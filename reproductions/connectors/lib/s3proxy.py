"""A loopback proxy for MinIO.

select_fault(method, path) returns None, an HTTP status, "lose", "truncate", "omit_body" or "delay".
"""
import http.client
import http.server
import threading
import time


def start_proxy(port, target_port, select_fault):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            fault = select_fault(self.command, self.path)
            if isinstance(fault, int):
                status, headers = fault, [("Server", "MinIO"), ("Content-Type", "application/xml")]
                code = {403: "AccessDenied", 503: "SlowDown", 507: "XMinioStorageFull"}[fault]
                content = (
                    "<Error><Code>%s</Code><Message>%s</Message></Error>" % (code, code)
                ).encode()
            else:
                if fault == "delay":
                    self.connection.shutdown(2)
                    time.sleep(4)
                upstream = http.client.HTTPConnection("127.0.0.1", target_port)
                upstream.request(self.command, self.path, body, dict(self.headers))
                reply = upstream.getresponse()
                status, headers, content = reply.status, reply.getheaders(), reply.read()
                upstream.close()
            head = "HTTP/1.1 %d X\r\nContent-Length: %d\r\n%s\r\n" % (
                status,
                len(content),
                "".join(
                    "%s: %s\r\n" % header
                    for header in headers
                    if header[0].lower()
                    not in ("content-length", "transfer-encoding", "connection")
                ),
            )
            message = head.encode() + (b"" if fault == "omit_body" else content)
            self.close_connection = isinstance(fault, str)
            if fault not in ("lose", "delay"):
                self.wfile.write(
                    message[: time.time_ns() // 1000 % len(message)]
                    if fault == "truncate"
                    else message
                )

        do_GET = do_PUT = do_POST = do_DELETE = forward_request

        def log_message(self, *unused):
            pass

    http.server.ThreadingHTTPServer.request_queue_size = 256
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *unused: None
    threading.Thread(target=server.serve_forever, daemon=True).start()

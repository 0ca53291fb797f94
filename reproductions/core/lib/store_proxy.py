"""An HTTP proxy on loopback that injects faults between Braid and MinIO."""
import http.client
import http.server
import select
import socket
import threading
import time

ERROR_BODY = b"<Error><Code>InternalError</Code><Message>injected</Message></Error>"


class StoreProxy(http.server.ThreadingHTTPServer):
    """`select_fault(method, path)` returns None or (fault, amount).

    The faults are `fail`, `delay`, `delay_reply`, `drop_reply`, `apply_late` (fails now), `repeat`, `corrupt` and
    `cut_reply`. `amount` is a delay in seconds, or the number of bytes after which `cut_reply` closes the
    connection.
    """

    daemon_threads, request_queue_size = True, 1024

    def __init__(self, port, store_port):
        super().__init__(("127.0.0.1", port), ProxyHandler)
        self.store_port, self.select_fault = store_port, lambda method, path: None
        # All request bodies share this rate equally, unless it is None.
        self.upload_bytes_per_second, self.link_free_time, self.link_lock, self.uploaded_bytes = (
            None,
            0,
            threading.Lock(),
            0,
        )
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        pass


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *arguments):
        pass

    def read_body(self, length):
        server, chunks = self.server, []
        while length > 0 and (
            chunk := self.rfile.read(
                min(length, 32768) if server.upload_bytes_per_second else length
            )
        ):
            chunks.append(chunk)
            length -= len(chunk)
            if rate := server.upload_bytes_per_second:
                with server.link_lock:
                    server.uploaded_bytes += len(chunk)
                    end_time = server.link_free_time = (
                        max(server.link_free_time, time.time()) + len(chunk) / rate
                    )
                time.sleep(max(0, end_time - time.time()))
                poller = select.poll()
                poller.register(self.connection, select.POLLRDHUP)
                if poller.poll(0):
                    # An abandoned request uses no further bandwidth.
                    break
        return b"".join(chunks)

    def handle_request(self):
        length = int(self.headers.get("Content-Length", 0))
        body, method, path = self.read_body(length), self.command, self.path
        if len(body) < length:
            self.close_connection = True
            return
        headers = dict(self.headers)

        def forward_request():
            connection = http.client.HTTPConnection(
                "127.0.0.1", self.server.store_port, timeout=120
            )
            try:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                return response.status, response.getheaders(), response.read()
            except (OSError, http.client.HTTPException):
                return 502, [], ERROR_BODY
            finally:
                connection.close()

        fault, amount = self.server.select_fault(method, path) or (None, 0)
        if fault in ("apply_late", "repeat"):
            timer = threading.Timer(amount, forward_request)
            timer.daemon = True
            timer.start()
        if fault == "delay":
            time.sleep(amount)
        status, reply_headers, content = (
            (500, [], ERROR_BODY) if fault in ("fail", "apply_late") else forward_request()
        )
        if fault == "delay_reply":
            time.sleep(amount)
        if fault == "cut_reply":
            reply = (
                f"HTTP/1.1 {status} OK\r\n"
                + "".join(f"{name}: {value}\r\n" for name, value in reply_headers)
                + "\r\n"
            )
            self.wfile.write((reply.encode() + content)[:amount])
        if fault in ("drop_reply", "cut_reply"):
            self.close_connection = True
            self.connection.shutdown(socket.SHUT_RDWR)
            return
        if fault == "corrupt" and status in (200, 206) and content:
            content = bytearray(content)
            content[len(content) // 2] ^= 1
        self.send_response_only(status)
        for name, value in reply_headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = handle_request

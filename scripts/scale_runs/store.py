"""The MinIO servers of a run, and a small client for them."""

import hashlib
import hmac
import http.client
import os
import time
from pathlib import Path

from scale_runs import store_router
from scale_runs.options import Options

BUCKET = "braid"
REGION = "us-east-1"
REQUEST_TIMEOUT_SECONDS = 10
SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date"


class Store:
    """One MinIO server, or several independent ones behind a router on each machine."""

    def __init__(self, options: Options) -> None:
        self.options = options
        self.addresses = {
            host: f"{host}:{options.first_port - 1}"
            for host in options.inventory.list_hosts("store")
        }
        self.has_router = len(self.addresses) > 1
        self.client_address = next(iter(self.addresses.values()))
        if self.has_router:
            self.client_address = f"{options.host}:{options.first_port - 2}"

    def get_client_variables(self) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": f"http://{self.client_address}",
            "AWS_REGION": REGION,
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def get_server_variables(self) -> dict[str, str]:
        return {
            "MINIO_FS_OSYNC": "on",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_SCANNER_SPEED": "slowest",
            "MINIO_API_DELETE_CLEANUP_INTERVAL": "5s",
            "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
        }

    def get_directory(self, host: str) -> Path:
        return self.options.data_directory.resolve() / host / "minio"

    def build_server_command(self) -> list[str]:
        host = self.options.host
        directory = str(self.get_directory(host))
        return [self.options.minio, "server", "--address", self.addresses[host], directory]

    def write_router_configuration(self, path: Path) -> None:
        servers = list(self.addresses.values())
        path.write_text(store_router.format_configuration(self.client_address, servers))

    def create_bucket(self) -> None:
        """Waits until all servers have started."""
        for address in self.addresses.values():
            self.repeat_request(address, "PUT", f"/{BUCKET}", b"", (200, 409), 1)

    def write_value(self, key: str, value: int) -> None:
        path = self.format_path(key)
        self.repeat_request(self.client_address, "PUT", path, str(value).encode(), (200,), 1)

    def wait_for_value(self, key: str, interval_seconds: float = 1) -> int:
        address, path = self.client_address, self.format_path(key)
        return int(self.repeat_request(address, "GET", path, b"", (200,), interval_seconds))

    def format_path(self, key: str) -> str:
        return f"/{BUCKET}/runs/{self.options.name}/{key}"

    def repeat_request(
        self,
        address: str,
        method: str,
        path: str,
        body: bytes,
        statuses: tuple[int, ...],
        interval: float,
    ) -> bytes:
        """Returns the body of the first reply with one of `statuses`."""
        deadline = time.monotonic() + self.options.wait_seconds
        while True:
            try:
                status, reply = self.send_request(address, method, path, body)
                if status in statuses:
                    return reply
                failure = f"status {status}"
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"{method} {path} at {address} still gets {failure}"
                    f" after --wait-seconds={self.options.wait_seconds}"
                )
            time.sleep(interval)

    def send_request(self, address: str, method: str, path: str, body: bytes) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(address, timeout=REQUEST_TIMEOUT_SECONDS)
        try:
            connection.request(method, path, body, self.sign_request(address, method, path, body))
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def sign_request(self, address: str, method: str, path: str, body: bytes) -> dict[str, str]:
        """Returns the headers of AWS Signature Version 4, for a `path` that needs no escaping."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        body_hash = hashlib.sha256(body).hexdigest()
        headers = dict(zip(SIGNED_HEADERS.split(";"), (address, body_hash, timestamp)))
        header_lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join([method, path, "", *header_lines, "", SIGNED_HEADERS, body_hash])
        scope = f"{timestamp[:8]}/{REGION}/s3/aws4_request"
        request_hash = hashlib.sha256(request.encode()).hexdigest()
        signature = f"AWS4{os.environ['AWS_SECRET_ACCESS_KEY']}".encode()
        for part in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"):
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={os.environ['AWS_ACCESS_KEY_ID']}/{scope},"
            f" SignedHeaders={SIGNED_HEADERS}, Signature={signature.hex()}"
        )
        return headers

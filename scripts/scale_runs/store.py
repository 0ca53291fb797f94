"""The MinIO servers of a run, and a small client for them."""

import hashlib
import hmac
import http.client
import os
import time
import zlib
from pathlib import Path

from scale_runs.options import Options

BUCKET = "braid"
REGION = "us-east-1"
REQUEST_TIMEOUT_SECONDS = 10
SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date"


class Store:
    """One MinIO server, or one cluster of several in which each pair has a share of the objects."""

    def __init__(self, options: Options) -> None:
        self.options = options
        # MinIO tells servers on one machine apart only by their ports.
        self.addresses = {
            host: f"{host}:{options.first_port - 1 - index}"
            for index, host in enumerate(options.inventory.list_hosts("store"))
        }
        addresses = list(self.addresses.values())
        self.client_address = addresses[zlib.crc32(options.host.encode()) % len(addresses)]

    def get_client_variables(self) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": f"http://{self.client_address}",
            "AWS_REGION": REGION,
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def get_server_variables(self) -> dict[str, str]:
        variables = {
            "MINIO_FS_OSYNC": "on",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_SCANNER_SPEED": "slowest",
            "MINIO_API_DELETE_CLEANUP_INTERVAL": "5s",
            "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
        }
        if len(self.addresses) > 1:
            # Each request involves all drives of an erasure set, so the sets are as small as
            # possible. Without parity, all space holds state, and no server may be lost.
            variables["MINIO_ERASURE_SET_DRIVE_COUNT"] = "2"
            variables["MINIO_STORAGE_CLASS_STANDARD"] = "EC:0"
            # A cluster otherwise refuses a directory on the root file system.
            variables["MINIO_ROOTDRIVE_THRESHOLD_SIZE"] = "1MiB"
        return variables

    def get_directory(self, host: str) -> Path:
        return self.options.data_directory.resolve() / host / "minio"

    def build_server_command(self) -> list[str]:
        host = self.options.host
        drives = [
            f"http://{address}{self.get_directory(other)}"
            for other, address in self.addresses.items()
        ]
        if len(drives) == 1:
            drives = [str(self.get_directory(host))]
        return [self.options.minio, "server", "--address", self.addresses[host], *drives]

    def create_bucket(self) -> None:
        """Waits until the servers have found each other."""
        self.repeat_request("PUT", f"/{BUCKET}", b"", (200, 409), 1)

    def write_value(self, key: str, value: int) -> None:
        self.repeat_request("PUT", self.format_path(key), str(value).encode(), (200,), 1)

    def wait_for_value(self, key: str, interval_seconds: float = 1) -> int:
        return int(self.repeat_request("GET", self.format_path(key), b"", (200,), interval_seconds))

    def format_path(self, key: str) -> str:
        return f"/{BUCKET}/runs/{self.options.name}/{key}"

    def repeat_request(
        self, method: str, path: str, body: bytes, statuses: tuple[int, ...], interval: float
    ) -> bytes:
        """Returns the body of the first reply with one of `statuses`."""
        deadline = time.monotonic() + self.options.wait_seconds
        while True:
            try:
                status, reply = self.send_request(method, path, body)
                if status in statuses:
                    return reply
                failure = f"status {status}"
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"{method} {path} at {self.client_address} still gets {failure}"
                    f" after --wait-seconds={self.options.wait_seconds}"
                )
            time.sleep(interval)

    def send_request(self, method: str, path: str, body: bytes) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(
            self.client_address, timeout=REQUEST_TIMEOUT_SECONDS
        )
        try:
            connection.request(method, path, body, self.sign_request(method, path, body))
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def sign_request(self, method: str, path: str, body: bytes) -> dict[str, str]:
        """Returns the headers of AWS Signature Version 4, for a `path` that needs no escaping."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        body_hash = hashlib.sha256(body).hexdigest()
        headers = dict(zip(SIGNED_HEADERS.split(";"), (self.client_address, body_hash, timestamp)))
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

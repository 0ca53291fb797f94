"""Starts MinIO on loopback, and a Braid cluster on it."""
import os
import subprocess
from harness import is_listening, require, wait_until


def start_minio(system, port=9000, endpoint_port=9000):
    os.makedirs(system.directory + "/minio/braid", exist_ok=True)
    os.environ.update(
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="tester",
        AWS_SECRET_ACCESS_KEY="tester-secret",
        AWS_ENDPOINT_URL="http://127.0.0.1:%d" % endpoint_port,
        AWS_EC2_METADATA_DISABLED="true",
    )
    process = subprocess.Popen(
        [
            "minio",
            "server",
            system.directory + "/minio",
            "--address",
            "127.0.0.1:%d" % port,
            "--quiet",
            "--certs-dir",
            system.directory + "/certs",
        ],
        env=os.environ
        | {
            "MINIO_ROOT_USER": "tester",
            "MINIO_ROOT_PASSWORD": "tester-secret",
            "MINIO_UPDATE": "off",
        },
        stdout=open(system.directory + "/minio.log", "a"),
        stderr=subprocess.STDOUT,
    )
    system.processes.append(process)
    require(wait_until(lambda: is_listening(port), 30), "MinIO did not start")
    return process


def start_braid_on_s3(system, worker_count=2, coordinator_count=1):
    system.run_braid(
        "cluster",
        "up",
        "--dir",
        system.cluster_directory,
        "--kafka",
        system.servers,
        "--workers",
        str(worker_count),
        "--coordinators",
        str(coordinator_count),
        "--worker-memory",
        "512m",
        "--worker-threads",
        "1",
        "--storage",
        "s3://braid/c",
        has_url=False,
    )

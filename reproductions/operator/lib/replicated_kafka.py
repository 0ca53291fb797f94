"""Three brokers on 127.0.0.1 to 127.0.0.3. Broker 0 always runs; brokers 1 and 2 hold the replicas of one
partition."""
import contextlib
import os
import pathlib
import signal
import socket
import struct
import subprocess
from harness import Kafka, encode_string, get_program, log_message, wait_until

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


class Broker(Kafka):
    def __init__(self, directory, host):
        self.directory, self.host = directory, host

    def start_broker(self):
        class_path = pathlib.Path(get_program()).resolve().parent.parent / "lib" / "*"
        return subprocess.Popen(
            [
                "java",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                class_path,
                "dev.braid.localkafka.StartBroker",
                self.directory,
                self.host,
                ",".join(HOSTS),
            ],
            env=os.environ | {"LOCAL_KAFKA_JAVA_OPTIONS": "-Xmx512m -XX:TieredStopAtLevel=1"},
        )

    def stop_broker(self, signal_number=signal.SIGKILL):
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.directory / "broker.pid").read_text().split()[0])
            if str(self.directory) in pathlib.Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal_number)
                wait_until(lambda: not pathlib.Path(f"/proc/{pid}/cmdline").read_text(), 60)

    def send_request(self, api_key, version, body):
        request = struct.pack(">hhih", api_key, version, 1, -1) + body
        with socket.create_connection((self.host, 9092), 40) as connection, connection.makefile(
            "rwb"
        ) as stream:
            stream.write(struct.pack(">i", len(request)) + request)
            stream.flush()
            header = stream.read(4)
            if len(header) < 4:
                raise OSError("the broker closed the connection")
            return stream.read(struct.unpack(">i", header)[0])[4:]

    def wait_until_leader(self, topic):
        """Request unclean elections, which have no effect while the partition has a leader."""
        self.wait_until_ready()
        body = struct.pack(">bi", 1, 1) + encode_string(topic) + struct.pack(">iii", 1, 0, 5000)

        def try_election() -> bool:
            self.send_request(43, 1, body)
            return self.get_end_offset(topic, 0) >= 0

        wait_until(try_election, 60, f"{self.host} to lead {topic}")


class ReplicatedKafka:
    def __init__(self, environment):
        self.brokers = [
            Broker(environment.directory / f"kafka-{index}", host)
            for index, host in enumerate(HOSTS)
        ]
        environment.kafka = self
        for launcher in [broker.start_broker() for broker in self.brokers]:
            launcher.wait()
        for broker in self.brokers:
            broker.wait_until_ready()

    def create_topic(self, topic, replica_ids):
        """Create a topic with one partition, in which one replica can commit."""
        settings = {"min.insync.replicas": "1"}
        body = struct.pack(">i", 1) + encode_string(topic)
        body += struct.pack(
            f">ihiii{len(replica_ids)}ii",
            -1,
            -1,
            1,
            0,
            len(replica_ids),
            *replica_ids,
            len(settings),
        )
        body += b"".join(
            encode_string(name) + encode_string(value) for name, value in settings.items()
        )
        reply = self.brokers[0].send_request(19, 2, body + struct.pack(">ib", 30000, 0))
        assert struct.unpack_from(">h", reply, 10 + len(topic))[0] == 0, reply
        self.brokers[replica_ids[0]].wait_until_leader(topic)

    def elect_leader(self, topic, broker_id):
        """Stop the other replica, and then start broker_id, which is out of sync."""
        self.brokers[3 - broker_id].stop_broker(signal.SIGTERM)
        self.brokers[broker_id].start_broker().wait()
        self.brokers[broker_id].wait_until_leader(topic)
        log_message(
            f"broker {broker_id} leads {topic}, with end offset"
            f" {self.brokers[broker_id].get_end_offset(topic, 0)}"
        )

    def stop_broker(self):
        for broker in self.brokers:
            broker.stop_broker()

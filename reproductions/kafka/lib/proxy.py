"""A proxy for Kafka's protocol that can drop or delay single requests and responses."""
import socket
import struct
import threading

(
    PRODUCE,
    FETCH,
    LIST_OFFSETS,
    INIT_PRODUCER_ID,
    OFFSET_FOR_LEADER_EPOCH,
    ADD_PARTITIONS_TO_TXN,
    END_TXN,
) = (0, 1, 2, 22, 23, 24, 26)


def read_frame(reader):
    header = reader.read(4)
    if len(header) < 4:
        raise EOFError
    return header + reader.read(struct.unpack(">i", header)[0])


def get_api_key(request):
    return struct.unpack_from(">h", request, 4)[0]


def get_client_id(request):
    return request[14 : 14 + struct.unpack_from(">h", request, 12)[0]].decode()


def start_proxy(
    listen_port,
    target_port,
    on_request=lambda request: True,
    on_response=lambda request, response: True,
):
    """The callbacks may block. If one returns False, the frame is dropped and the connection is closed."""
    listener = socket.create_server(("127.0.0.1", listen_port))

    def forward_frames(client):
        try:
            with client, socket.create_connection(
                ("127.0.0.1", target_port)
            ) as broker, client.makefile("rb") as client_reader, broker.makefile(
                "rb"
            ) as broker_reader:
                while True:
                    request = read_frame(client_reader)
                    if not on_request(request):
                        return
                    broker.sendall(request)
                    response = read_frame(broker_reader)
                    if not on_response(request, response):
                        return
                    client.sendall(response)
        except (OSError, EOFError):
            pass

    def accept_connections():
        while True:
            threading.Thread(
                target=forward_frames, args=(listener.accept()[0],), daemon=True
            ).start()

    threading.Thread(target=accept_connections, daemon=True).start()

"""The jobs, the Avro load and the expected rows of the script combined-features.

Each row has a count for each input partition and a sum of random fingerprints, so it names the prefixes
that it covers. A split key's row is no prefix, so some of its events also set one bit each in a sum.
"""
import collections
import hashlib
import http.server
import json
import random
import struct
import threading
import time
from harness import CONNECTOR, encode_varint

PARTITIONS = [("clicks", 0), ("clicks", 1), ("payments", 0), ("payments", 1)]
PROBE_SELLERS = [f"seller-{index}" for index in range(48)]
WINDOW_MS, WINDOW_RETENTION_MS, ID_RETENTION_MS = 5000, 20000, 15000
HOT_PERIOD_SECONDS, TICK_SECONDS = 15, 0.05
NOTE_LENGTH = 2400

LINE_TYPE = {
    "type": "record",
    "name": "Line",
    "fields": [{"name": "item", "type": "string"}, {"name": "quantity", "type": "long"}],
}
FIELDS = [
    {"name": "event_id", "type": "string"},
    {"name": "seller", "type": "string"},
    {"name": "customer", "type": "string"},
    {"name": "p", "type": "long"},
    {"name": "f", "type": "long"},
    {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-millis"}},
    {"name": "tracer", "type": ["null", "long"]},
    {"name": "lines", "type": {"type": "array", "items": LINE_TYPE}},
]
SCHEMA_FIELDS = {1: FIELDS, 2: FIELDS[::-1]}

COUNTERS = (
    ", ".join(f"COUNT(*) FILTER (WHERE p = {index}) AS n{index}" for index in range(4))
    + ", SUM(f) AS s"
)
TRACERS = "COUNT(tracer) AS tracer_count, SUM(tracer) AS tracer_bits"
KEY_COLUMNS = {
    "sellers": ("seller",),
    "dropped_sellers": ("seller",),
    "added_sellers": ("seller",),
    "erasable_sellers": ("seller",),
    "items": ("seller", "item"),
    "windows": ("seller", "window_start"),
    "customers": ("customer",),
}
# Sink name: (view, partition count of its topic).
SINKS = {
    "seller_rows": ("sellers", 32),
    "item_rows": ("items", 4),
    "window_rows": ("windows", 32),
    "customer_rows": ("customers", 32),
}
ADDED_SINKS = {"added_rows": ("added_sellers", 32), "second_seller_rows": ("sellers", 2)}
LAST_SINKS = SINKS | ADDED_SINKS | {"erasable_rows": ("erasable_sellers", 32)}
DROPPED_SINKS = {"dropped_rows": ("dropped_sellers", 4), "dropped_window_rows": ("windows", 32)}
SINKS_BY_REVISION = [DROPPED_SINKS | SINKS, DROPPED_SINKS | SINKS | ADDED_SINKS, LAST_SINKS]


def declare_source(columns, registry_url, options=""):
    return (
        f"CREATE SOURCE events ({columns}) WITH ({CONNECTOR}, topic = 'clicks;payments',"
        f" format = 'avro', schema_registry_url = '{registry_url}'{options});\n"
    )


def build_shop_sql(job, registry_url, revision):
    """Return the job file after `revision` updates."""
    columns = (
        "seller VARCHAR NOT NULL, customer VARCHAR, p BIGINT, f BIGINT, ts TIMESTAMP, tracer BIGINT,"
        " note VARCHAR, lines ARRAY<ROW<item VARCHAR, quantity BIGINT>>"
    )
    sellers = f"SELECT seller, {COUNTERS}, {TRACERS} FROM events GROUP BY seller"

    def append_sum(addend):
        return f", SUM({addend} + 1) AS later_sum" if revision >= 2 else ""

    sql = declare_source(columns, registry_url, ", start_from = 'earliest'" if revision else "")
    if revision < 2:
        sql += f"CREATE MATERIALIZED VIEW dropped_sellers AS {sellers};\n"
    sql += f"""CREATE MATERIALIZED VIEW sellers AS
SELECT seller, {COUNTERS}, {TRACERS}{append_sum("f")} FROM events GROUP BY seller;
CREATE MATERIALIZED VIEW top_sellers AS SELECT * FROM sellers ORDER BY s DESC LIMIT 20;
CREATE MATERIALIZED VIEW items DISTRIBUTED BY (seller) INTO 4 BUCKETS AS
SELECT seller, line.item, {COUNTERS.replace("SUM(f)", "SUM(f * line.quantity)")}
{append_sum("f * line.quantity")} FROM events CROSS JOIN UNNEST(lines) AS line GROUP BY seller, line.item;
CREATE MATERIALIZED VIEW windows WITH (retention = '{WINDOW_RETENTION_MS // 1000} seconds') AS
SELECT seller, window_start, {COUNTERS}{append_sum("f")}
FROM TUMBLE(events, ts, INTERVAL '{WINDOW_MS // 1000}' SECOND) GROUP BY seller, window_start;
CREATE MATERIALIZED VIEW customers AS
SELECT customer, {COUNTERS}, MAX(note) AS note{append_sum("f")}
FROM events WHERE customer <> '' GROUP BY customer;
"""
    if revision >= 1:
        sql += f"CREATE MATERIALIZED VIEW added_sellers AS {sellers};\n"
    if revision >= 2:
        sql += f"CREATE MATERIALIZED VIEW erasable_sellers WITH (delete_when = 'f = 0') AS {sellers};\n"
    for sink, (view, _) in SINKS_BY_REVISION[revision].items():
        sql += f"CREATE SINK {sink} FROM {view} WITH ({CONNECTOR}, topic = '{job}-{sink}');\n"
    return sql


def build_deduplication_sql(registry_url):
    return (
        declare_source("event_id VARCHAR NOT NULL", registry_url)
        + f"""CREATE MATERIALIZED VIEW unique_events WITH (retention = '{ID_RETENTION_MS // 1000} seconds') AS
SELECT DISTINCT ON (event_id) * FROM events;
CREATE SINK unique_rows FROM unique_events WITH ({CONNECTOR}, topic = 'unique-events');
"""
    )


class RegistryHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        schema_id = int(self.path.split("?")[0].rpartition("/")[2])
        schema = {"type": "record", "name": "Event", "fields": SCHEMA_FIELDS[schema_id]}
        body = json.dumps({"schema": json.dumps(schema)}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def start_registry():
    """Return the URL of a stub schema registry on loopback."""
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), RegistryHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def encode_text(text):
    return encode_varint(len(text)) + text.encode()


Event = collections.namedtuple("Event", [field["name"] for field in FIELDS])


def encode_event(event):
    lines = b"".join(encode_text(item) + encode_varint(count) for item, count in event.lines)
    parts = [
        *map(encode_text, event[:3]),
        *map(encode_varint, event[3:6]),
        b"\2" + encode_varint(event.tracer) if event.tracer else b"\0",
        (encode_varint(len(event.lines)) + lines if lines else b"") + b"\0",
    ]
    schema_id = 1 + event.f % 2
    return struct.pack(">bi", 0, schema_id) + b"".join(parts if schema_id == 1 else parts[::-1])


def get_hot_seller(wall_time):
    return f"hot-{int(wall_time / HOT_PERIOD_SECONDS) % 1000}"


def build_note(customer):
    return hashlib.shake_128(customer.encode()).hexdigest(NOTE_LENGTH // 8) * 4


def get_imported_totals(view, key):
    """Return the imported n0 and s of the key."""
    if view == "customers":
        return 2, int(key[0].rpartition("-")[2])
    return (1000, 123456789) if view == "sellers" and key[0] in PROBE_SELLERS[::2] else (0, 0)


def write_import_files(directory, customer_count):
    """Return the arguments of `braid submit` that import those files."""
    with open(directory / "customers.csv", "w") as file:
        print("customer,n0,n1,n2,n3,s,note,version", file=file)
        for index in range(customer_count):
            print(
                f"customer-{index},2,0,0,0,{index},{build_note(f'customer-{index}')},2", file=file
            )
    with open(directory / "sellers.csv", "w") as file:
        print("seller,n0,n1,n2,n3,s,tracer_count,tracer_bits,version", file=file)
        for seller in PROBE_SELLERS[::2]:
            print(f"{seller},1000,0,0,0,123456789,0,,1000", file=file)
    offsets = {topic: {"0": 0, "1": 0} for topic, _ in PARTITIONS}
    (directory / "offsets.json").write_text(json.dumps(offsets))
    files = [f"{view}={directory / view}.csv" for view in ("customers", "sellers")]
    return ["--import-offsets", directory / "offsets.json", "--import", *files]


def list_updates(event):
    """Return the (view, key, addend of s) that the event must cause."""
    updates = [
        ("sellers", (event.seller,), event.f),
        ("windows", (event.seller, event.ts - event.ts % WINDOW_MS), event.f),
    ]
    updates += [("items", (event.seller, item), event.f * count) for item, count in event.lines]
    return updates + ([("customers", (event.customer,), event.f)] if event.customer else [])


class Load:
    """Sends `rate` records a second on a fixed schedule. 5% are retries of an id, and 0.2% are invalid."""

    def __init__(self, kafka, rate, customer_count, seed):
        self.kafka, self.rate, self.customer_count = kafka, rate, customer_count
        self.random, self.stop_event = random.Random(seed), threading.Event()
        # (send time, acknowledgement time, base offset, events), in the order of each partition's offsets.
        self.batches = []
        self.recent_ids = collections.deque(maxlen=rate * 8)
        self.tracer_counts = collections.Counter()
        self.id_count, self.invalid_count, self.error = 0, 0, None
        self.thread = threading.Thread(target=self.produce_events, daemon=True)

    def create_event(self, partition, now):
        generator, tracer = self.random, 0
        lines = [
            (f"item-{generator.randrange(8)}", generator.randint(1, 3))
            for _ in range(generator.choice([0, 0, 1, 3]))
        ]
        if generator.random() < 0.3:
            seller, lines = get_hot_seller(now), lines + [("item-0", 1)]
            if self.tracer_counts[seller] < now % HOT_PERIOD_SECONDS * 4:
                tracer = 1 << self.tracer_counts[seller]
                self.tracer_counts[seller] += 1
        else:
            seller = f"seller-{int(300 * generator.random() ** 2)}"
        if self.recent_ids and generator.random() < 0.05:
            event_id = generator.choice(self.recent_ids)
        else:
            event_id, self.id_count = f"id-{self.id_count}", self.id_count + 1
            self.recent_ids.append(event_id)
        has_customer = generator.random() < 0.1
        customer = f"customer-{generator.randrange(self.customer_count)}" if has_customer else ""
        time_ms = int(now * 1000) - generator.randrange(3000)
        # The fingerprint 0 erases about one other seller a second, and most hot ones while they are split.
        is_erasure = generator.random() < (0.0002 if seller.startswith("hot-") else 0.0006)
        fingerprint = 0 if is_erasure else 1 + generator.getrandbits(32)
        return Event(event_id, seller, customer, partition, fingerprint, time_ms, tracer, lines)

    def send_batch(self, partition):
        count = int(self.rate * TICK_SECONDS / len(PARTITIONS))
        events = [self.create_event(partition, time.time()) for _ in range(count)]
        values = list(map(encode_event, events))
        if self.random.random() < count * 0.002:
            values.append(b"no Avro")
            self.invalid_count += 1
        send_time = time.time()
        base_offset = self.kafka.produce_values(*PARTITIONS[partition], values)
        self.batches.append((send_time, time.time(), base_offset, events))

    def produce_events(self):
        due_time = time.time()
        try:
            while not self.stop_event.wait(max(0, due_time - time.time())):
                due_time += TICK_SECONDS
                for partition in range(len(PARTITIONS)):
                    self.send_batch(partition)
        except Exception as error:
            self.error = error

    def stop_sending(self):
        self.stop_event.set()
        self.thread.join()
        if self.error:
            raise self.error

"""A small job under a light load, for the reproductions."""
JOB = "shop"
JOB_PATH = f"/v1/jobs/{JOB}"
SOURCE = (
    "CREATE SOURCE events (k VARCHAR NOT NULL, ts TIMESTAMP) WITH (bootstrap_servers = '${kafka}',"
    " topic = 'events');\n"
)
TOTALS = (
    "CREATE MATERIALIZED VIEW totals AS SELECT k, COUNT(*) AS event_count FROM events GROUP BY k;\n"
)
WINDOWED = (
    "CREATE MATERIALIZED VIEW windowed WITH (retention = '5 seconds') AS SELECT k, window_start,"
    " COUNT(*) AS event_count FROM TUMBLE(events, ts, INTERVAL '2' SECOND) GROUP BY k,"
    " window_start;\n"
)


def declare_sink(name, view, options=""):
    return (
        f"CREATE SINK {name} FROM {view} WITH (bootstrap_servers = '${{kafka}}', topic ="
        f" '{name}'{options});\n"
    )


def start_job(cluster, sql, rate=300, parallelism=4, partition_count=4):
    cluster.start_client()
    cluster.send_command(f"create events {partition_count}")
    cluster.submit_job(JOB, sql, parallelism)
    for command in (f"set partitions {partition_count}", f"set rate {rate}", "produce"):
        cluster.send_command(command)


def read_topic(cluster, topic):
    """Return the fields (receipt_ms, partition, offset, timestamp_ms, key, value) of the records that
    `consume` has got."""
    path = cluster.directory / f"topic-{topic}.txt"
    return [line.split("\t") for line in open(path) if line.endswith("\n")] if path.exists() else []


def list_revocations(cluster):
    return [
        line.strip()
        for node in cluster.coordinators
        for line in open(cluster.directory / "logs" / f"{node}.log")
        if "Revoked" in line
    ]


COLD_KEYS = [f"cold-{index}" for index in range(40)]


def list_link_pairs(nodes, peers):
    """Return both directions of each link between `nodes` and `peers`."""
    return [pair for node in nodes for peer in peers for pair in ((node, peer), (peer, node))]


def get_placement(cluster):
    """Return {task id: (worker, epoch, state, moving_to)}."""
    return {
        task_id: (task["worker"], task["epoch"], task["state"], task["moving_to"])
        for task_id, task in cluster.get_tasks(JOB).items()
    }


def count_stale_keys(cluster, node, max_age_seconds=2.5, keys=COLD_KEYS):
    """Return (unavailable_count, stale_count) of `keys` through `node`. A key is stale if complete_through is
    null or older than max_age_seconds."""
    import datetime
    import time

    status, reply = cluster.call_node(
        node, "POST", f"{JOB_PATH}/views/totals/batch-get", {"keys": keys, "timeout_ms": 300}, 3
    )
    rows = (
        [result["row"] for result in reply["results"] if "row" in result] if status == 200 else []
    )

    def is_stale(text):
        return (
            not text
            or datetime.datetime.fromisoformat(text).timestamp() < time.time() - max_age_seconds
        )

    return len(keys) - len(rows), sum(is_stale(row["complete_through"]) for row in rows)

"""The job. For each partition a row has a count, a sum of fingerprints and the highest event id."""
JOB, MAX_PARTITION_COUNT = "history", 5
JOB_PATH = f"/v1/jobs/{JOB}"
# view: (slide_ms, size_ms, retention_ms), or None without windows
VIEWS = {"totals": None, "hop": (2000, 4000, 4000), "added": None, "tumble": (3000, 3000, 1000)}
TOPICS = {
    "totals1": "totals",
    "hop1": "hop",
    "totals2": "totals",
    "hop2": "hop",
    "added1": "added",
    "tumble1": "tumble",
    "tumble2": "tumble",
}
UPDATES = {
    "initial": (["totals", "hop"], ["totals1", "hop1"]),
    "view": (["added", "tumble"], ["added1", "tumble1"]),
    "sink": ([], ["totals2", "hop2"]),
    "late_sink": ([], ["tumble2"]),
}


def build_job_sql(updates):
    outputs = ", ".join(
        f"COUNT(*) FILTER (WHERE p = {index}) AS c{index}, SUM(f) FILTER (WHERE p = {index}) AS"
        f" s{index}, MAX(id) FILTER (WHERE p = {index}) AS m{index}"
        for index in range(MAX_PARTITION_COUNT)
    )
    statements = [
        "CREATE SOURCE events (id BIGINT NOT NULL, k VARCHAR NOT NULL, p BIGINT, ts TIMESTAMP, f"
        " BIGINT) WITH (bootstrap_servers = '${kafka}', topic = 'events')"
    ]
    for update in updates:
        views, topics = UPDATES[update]
        for view in views:
            if VIEWS[view]:
                slide, size, retention = (value // 1000 for value in VIEWS[view])
                statements.append(
                    f"CREATE MATERIALIZED VIEW \"{view}\" WITH (retention = '{retention} seconds')"
                    f" AS SELECT k, window_start, {outputs} FROM HOP(events, ts, INTERVAL '{slide}'"
                    f" SECOND, INTERVAL '{size}' SECOND) GROUP BY k, window_start"
                )
            else:
                statements.append(
                    f"CREATE MATERIALIZED VIEW {view} AS SELECT k, {outputs} FROM events GROUP BY k"
                )
        statements += [
            f"CREATE SINK {topic} FROM \"{TOPICS[topic]}\" WITH (bootstrap_servers = '${{kafka}}',"
            f" topic = '{topic}')"
            for topic in topics
        ]
    return ";\n".join(statements) + ";\n"

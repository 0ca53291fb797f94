"""Checks the record of the script combined-features against the promises, from the sent events alone."""
import bisect
import collections
import datetime
import functools
import json
import math
import statistics
from shop_load import (
    ID_RETENTION_MS,
    KEY_COLUMNS,
    PROBE_SELLERS,
    WINDOW_MS,
    WINDOW_RETENTION_MS,
    build_note,
    encode_event,
    get_imported_totals,
    list_updates,
)

# An absent key has the version 0. The origin is a worker or a topic.
Observation = collections.namedtuple("Observation", "start end version counts sum bits origin")


@functools.cache
def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp() if text else 0


class PartitionEvents:
    """One key's updates from one partition."""

    def __init__(self):
        self.send_times, self.ack_times, self.offsets, self.prefix_sums = [], [], [], [0]

    def compute_later_sum(self, start_offset, count):
        """Return the sum of addend + 1 over those of the first `count` updates from start_offset on."""
        first = min(count, bisect.bisect_left(self.offsets, start_offset))
        return self.prefix_sums[count] - self.prefix_sums[first] + count - first

    def count_sent(self, wall_time):
        return bisect.bisect_right(self.send_times, wall_time)

    def count_acknowledged(self, wall_time):
        return bisect.bisect_left(self.ack_times, wall_time)


NO_EVENTS = [PartitionEvents()] * 4


class Checker:
    def __init__(self, load, start_offsets):
        """start_offsets has the offsets from which each view counts its appended aggregate."""
        self.start_offsets = start_offsets
        self.load, self.events = load, collections.defaultdict(dict)
        self.check_counts, self.violations = collections.Counter(), collections.defaultdict(list)
        self.observations, self.removal_times = collections.defaultdict(list), {}
        # The send and acknowledgement times of each seller's first erasure.
        self.erasure_times = {}
        for send_time, ack_time, base_offset, events in load.batches:
            for offset, event in enumerate(events, base_offset):
                if event.f == 0:
                    self.erasure_times.setdefault((event.seller,), (send_time, ack_time))
                for view, key, addend in list_updates(event):
                    if key not in self.events[view]:
                        self.events[view][key] = [PartitionEvents() for _ in range(4)]
                    partition = self.events[view][key][event.p]
                    partition.send_times.append(send_time)
                    partition.ack_times.append(ack_time)
                    partition.offsets.append(offset)
                    partition.prefix_sums.append(partition.prefix_sums[-1] + addend)
        for view in ("added_sellers", "dropped_sellers", "erasable_sellers"):
            self.events[view] = self.events["sellers"]

    def expect(self, name, condition, *details):
        self.check_counts[name] += 1
        if not condition:
            self.violations[name].append(details)
        return condition

    def get_events(self, view, key):
        return self.events[view].get(key, NO_EVENTS)

    def compute_totals(self, view, key, wall_time=math.inf):
        """Return the counts and the sum of the events acknowledged before wall_time, and the import."""
        partitions = self.get_events(view, key)
        counts = [partition.count_acknowledged(wall_time) for partition in partitions]
        total = sum(each.prefix_sums[count] for each, count in zip(partitions, counts))
        imported_count, imported_sum = get_imported_totals(view, key)
        return (counts[0] + imported_count, *counts[1:]), total + imported_sum

    def check_row(self, job, view, row, start, end, origin):
        key = tuple(row[column] for column in KEY_COLUMNS[view])
        if view == "customers":
            self.expect("P5 imported text", row.pop("note") == build_note(key[0]), job, key)
        context = job, view, origin, end, row
        if job == "shop2" and view in self.start_offsets:
            self.expect("appended column is kept", "later_sum" in row, *context)
        counts, bits = tuple(row[f"n{index}"] for index in range(4)), row.get("tracer_bits") or 0
        imported_count, imported_sum = get_imported_totals(view, key)
        pairs = list(zip(self.get_events(view, key), (counts[0] - imported_count, *counts[1:])))
        self.expect("P1 version counts the events", 0 < row["version"] == sum(counts), *context)
        is_sent = all(0 <= count <= each.count_sent(end) for each, count in pairs)
        if self.expect("P5 only sent events", is_sent, *context):
            is_prefix = row["s"] == imported_sum + sum(each.prefix_sums[n] for each, n in pairs)
            if is_prefix and "later_sum" in row:
                expected = sum(
                    each.compute_later_sum(start_offset, count)
                    for (each, count), start_offset in zip(pairs, self.start_offsets[view])
                )
                is_exact = row["later_sum"] == (expected or None)
                self.expect("P5 appended aggregate", is_exact, *context, expected)
            if not key[0].startswith("hot-"):
                self.expect("P5 prefix of each partition", is_prefix, *context)
            elif "tracer_count" in row:
                self.expect("P1 split key", bits.bit_count() == row["tracer_count"], *context)
                self.check_counts["split rows that are no prefix"] += not is_prefix
        if complete_time := parse_time(row.get("complete_through")):
            is_complete = all(n >= each.count_acknowledged(complete_time) for each, n in pairs)
            self.expect("P5 complete_through", is_complete, *context)
            if view == "erasable_sellers" and key in self.erasure_times:
                is_earlier = complete_time <= self.erasure_times[key][1]
                self.expect("P5 complete_through includes an erasure", is_earlier, *context)
        observation = Observation(start, end, row["version"], counts, row["s"], bits, origin)
        self.observations[job, view, key].append(observation)
        return key, observation

    def check_result(self, reply, key, result):
        identity = reply.job, reply.view, key
        if result["status"] == "ok":
            actual, _ = self.check_row(
                reply.job, reply.view, result["row"], reply.start, reply.end, reply.worker
            )
            self.expect("P5 requested key", actual == key, identity, actual)
        elif result["status"] == "absent":
            self.expect("P5 absent key", not get_imported_totals(reply.view, key)[0], identity)
            self.observations[identity].append(
                Observation(reply.start, reply.end, 0, (0,) * 4, 0, 0, reply.worker)
            )
        elif result["status"] == "expired":
            is_due = key[1] + WINDOW_MS + WINDOW_RETENTION_MS <= reply.end * 1000
            self.expect("window is kept for its retention", is_due, identity, reply.end)
            self.record_removal(identity, reply.end)
        elif result["status"] == "erased":
            self.check_erasure(identity, reply.end)

    def record_removal(self, identity, wall_time):
        self.removal_times[identity] = min(self.removal_times.get(identity, math.inf), wall_time)

    def check_erasure(self, identity, wall_time):
        _, view, key = identity
        is_sent = self.erasure_times.get(key, [math.inf])[0] <= wall_time
        self.expect("erasure was sent", is_sent and view == "erasable_sellers", identity)
        self.record_removal(identity, wall_time)

    def check_ranking(self, reply, body):
        rows = body["rows"]
        for row in rows:
            self.check_row(reply.job, "sellers", row, reply.start, reply.end, reply.worker)
        sums, listed = [row["s"] for row in rows], {(row["seller"],) for row in rows}
        is_sorted = sums == sorted(sums, reverse=True) and len(listed) == len(rows)
        self.expect("ranking is sorted", is_sorted, body)
        if ranked_time := parse_time(body["ranked_through"]):
            others = self.events["sellers"].keys() - listed
            best = max(self.compute_totals("sellers", key, ranked_time)[1] for key in others)
            self.expect("ranking omits no key", best <= (sums[-1] if len(rows) == 20 else 0), body)

    def check_prefix(self, reply, body):
        rows = {row["item"]: row for row in body["rows"]}
        self.expect("prefix lists a key once", len(rows) == len(body["rows"]), body)
        if "order_by" in reply.route:
            sums = [row["s"] for row in body["rows"]]
            self.expect("prefix is sorted", sums == sorted(sums, reverse=True), body)
        for item in {f"item-{index}" for index in range(8)} | rows.keys():
            if item in rows or not body.get("next_cursor"):
                result = {"status": "ok" if item in rows else "absent", "row": rows.get(item)}
                self.check_result(reply, (reply.key, item), result)

    def check_merged_windows(self, reply, body):
        if body["status"] != "ok":
            return
        row, starts = body["row"], range(body["window_start"], body["window_end"], WINDOW_MS)

        def sum_windows(wall_time):
            totals = [self.compute_totals("windows", (reply.key, at), wall_time) for at in starts]
            return sum(sum(counts) for counts, _ in totals), sum(total for _, total in totals)

        least = sum_windows(parse_time(row["complete_through"]))
        most = sum_windows(math.inf)
        actual = row["version"], row["s"]
        if least == most:
            self.expect("merged windows are exact", actual == most, reply.job, body, most)
        else:
            is_bounded = all(low <= value <= high for low, value, high in zip(least, actual, most))
            self.expect("merged windows are within bounds", is_bounded, reply.job, body)

    def check_reply(self, reply, is_cancelled):
        if reply.status != 200:
            statuses = [503] + [409] * is_cancelled + [410] * ("merge" in reply.route)
            self.expect("documented status", reply.status in statuses, reply)
            return
        body = json.loads(reply.content)
        if reply.route == "batch-get":
            for result in body["results"]:
                self.check_result(reply, (result["key"],), result)
        elif reply.view == "top_sellers":
            self.check_ranking(reply, body)
        elif reply.view == "items":
            self.check_prefix(reply, body)
        elif "merge" in reply.route:
            self.check_merged_windows(reply, body)
        else:
            for result in body["windows"]:
                self.check_result(reply, (reply.key, result["window_start"]), result)

    def check_topic(self, job, view, topic, records):
        """Return the last observation of each key, or None for a tombstone."""
        last_rows, partitions = {}, {}
        for arrival_time, partition, record_key, value in records:
            if last_rows.get((record_key,), True) is None:
                self.expect("nothing follows a tombstone", False, topic, record_key, value)
                continue
            if not value:
                self.check_erasure((job, view, (record_key,)), arrival_time)
                last_rows[record_key,] = None
                continue
            key, row = self.check_row(job, view, json.loads(value), 0, arrival_time, topic)
            has_risen = key not in last_rows or last_rows[key].version < row.version
            self.expect("P2 topic version rises", has_risen, topic, key, last_rows.get(key), row)
            is_stable = partitions.setdefault(key, partition) == partition
            self.expect("key keeps its result partition", is_stable, topic, key)
            last_rows[key] = row
        return last_rows

    def check_final_rows(self, name, view, rows, keys):
        for key in keys | rows.keys():
            actual = rows.get(key, "absent")
            actual = (actual.counts, actual.sum) if isinstance(actual, Observation) else actual
            expected = self.compute_totals(view, key)
            if view == "erasable_sellers" and key in self.erasure_times:
                expected = None if name.startswith("topic") else "absent"
            self.expect(f"P1 final rows of {name}", actual == expected, key, actual, expected)

    def check_order(self):
        for identity, observations in self.observations.items():
            chain = sorted(observations, key=lambda each: each.version)
            for low, high in zip(chain, chain[1:]):
                is_superset = all(map(int.__le__, low.counts, high.counts)) and (
                    low.sum <= high.sum and low.bits & high.bits == low.bits
                )
                is_superset &= low.version < high.version or low.sum == high.sum
                self.expect("P2 rows form a chain", is_superset, identity, low, high)
            completed = sorted(observations, key=lambda each: each.end, reverse=True)
            highest = None
            for read in sorted(each for each in observations if each.start):
                while completed and completed[-1].end < read.start:
                    earlier = completed.pop()
                    highest = highest if highest and highest.version > earlier.version else earlier
                is_current = not highest or highest.version <= read.version
                self.expect("P2 read does not go back", is_current, identity, highest, read)
                if identity in self.removal_times:
                    is_before = read.start <= self.removal_times[identity]
                    self.expect("expired or erased key does not return", is_before, identity, read)

    def check_deduplication(self, records):
        copies, written = collections.defaultdict(dict), collections.defaultdict(list)
        for _, ack_time, _, events in self.load.batches:
            for event in events:
                copies[event.event_id][encode_event(event)] = ack_time
        for _, _, event_id, value in records:
            if self.expect("unique record is an input", value in copies.get(event_id, ()), value):
                written[event_id].append(copies[event_id][value])
        for event_id in copies:
            times = sorted(written[event_id])
            self.expect("each id is written", times, event_id)
            gaps = [(later - earlier) * 1000 for earlier, later in zip(times, times[1:])]
            is_unique = min(gaps, default=math.inf) > ID_RETENTION_MS
            self.expect("each id is written once", is_unique, event_id, times)

    def measure_delays(self, step, topic):
        """Return the delays of the step's events that are off its failed paths, over HTTP (topic None)
        or in the topic."""
        delays = []
        for seller in PROBE_SELLERS:
            path, key = step.paths[seller], (seller,)
            if {path["owner"], topic and path["sink"]} & step.failed_tasks:
                continue
            rows = self.observations[step.job, "sellers", key]
            rows = [row for row in rows if (row.origin == topic if topic else row.start)]
            rows.sort(key=lambda row: row.end)
            for partition, events in enumerate(self.get_events("sellers", key)):
                if f"source-{partition}" in step.failed_tasks:
                    continue
                imported_count = get_imported_totals("sellers", key)[0] if partition == 0 else 0
                position = 0
                for index in range(*map(events.count_acknowledged, (step.start, step.end))):
                    while position < len(rows) and (
                        rows[position].counts[partition] - imported_count <= index
                    ):
                        position += 1
                    arrival_time = rows[position].end if position < len(rows) else math.inf
                    delays.append(arrival_time - events.ack_times[index])
        return delays

    def check_isolation(self, steps):
        """Return one line of figures for each step. The first step has no fault."""
        lines = []
        for name, sink in (("HTTP", None), ("topic", "seller_rows")):
            normal = None
            for step in steps:
                delays = self.measure_delays(step, sink and f"{step.job}-{sink}")
                normal = normal or statistics.median(delays)
                for delay in delays:
                    self.expect(f"P3 {name}", delay <= normal + 2, step.name, delay)
                worst = max(delays, default=math.nan)
                lines.append(f"{name}, {step.name}: {len(delays)} events, worst {worst:.2f} s")
        return lines

// The charts of throughput, lag, freshness and buffer use. Recoveries are shaded in all of them.

import { Chart } from "./chart.js";
import { createElement, createSpan, getElement } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatInteger, formatMillis } from "./format.js";
import { hasStoppedSource } from "./task-map.js";

const throughput = new Chart({
  title: "Throughput",
  format: formatCompact,
  minimumTop: 10,
  series: [{ field: "records_per_second", color: "source", label: "records/s" }],
});
const lag = new Chart({
  title: "Lag",
  format: formatCompact,
  minimumTop: 1000,
  series: [{ field: "lag_offsets", color: "partial", label: "offsets" }],
});
const freshness = new Chart({
  title: "Freshness",
  format: formatMillis,
  minimumTop: 1000,
  series: [
    { field: "median_staleness_ms", color: "aggregate", label: "median" },
    { field: "worst_staleness_ms", color: "warning", label: "worst" },
  ],
});
const buffers = new Chart({
  title: "Output buffers",
  format: formatBytes,
  minimumTop: 1_000_000,
  series: [{ field: "buffer_bytes", color: "sink", label: "kept for replay" }],
});
const charts = [throughput, lag, freshness, buffers];
getElement("trends").append(...charts.map((chart) => chart.element));

export function renderTrends(overview) {
  const { history, job } = overview;
  const endMillis = history.at(-1).time_ms;
  const startMillis = endMillis - 1000 * getElement("period").value;
  const samples = history.filter((sample) => sample.time_ms >= startMillis);
  const intervals = job.recoveries
    .filter((recovery) => recovery.cause !== "planned_move")
    .map((recovery) => getInterval(recovery, endMillis))
    .filter((interval) => interval.endMillis >= startMillis);
  for (const chart of charts) {
    chart.setData({ samples, intervals, startMillis, endMillis });
  }
  throughput.footer.textContent = `From ${formatCount(overview.task_map.stages[0].task_count, "partition")}`;
  lag.footer.textContent = describeLag(overview);
  freshness.footer.textContent = describeSample(overview.sampled_aggregate_count, countTasks(overview, "aggregate"));
  buffers.footer.replaceChildren(...describeFullestBuffer(overview.buffers));
}

function describeLag({ job, task_map: taskMap }) {
  if (job.lag_offsets !== null) {
    return "Not yet read from Kafka";
  }
  if (hasStoppedSource(taskMap)) {
    return "Unknown: a source is not running";
  }
  const missesKafka = job.problems.some(({ cause }) => cause === "kafka_unreachable" || cause === "kafka_refused");
  return missesKafka ? "Unknown: Kafka does not answer" : "Unknown: a source has not reported it in time";
}

function getInterval(recovery, nowMillis) {
  const startMillis = Date.parse(recovery.started_at);
  const durationMillis = recovery.committed_after_ms;
  return { startMillis, endMillis: durationMillis === null ? nowMillis : startMillis + durationMillis };
}

function countTasks(overview, kind) {
  return overview.task_map.stages.reduce((sum, stage) => sum + (stage.kind === kind ? stage.task_count : 0), 0);
}

function describeSample(sampledCount, taskCount) {
  const share = sampledCount === taskCount ? "" : `${formatInteger(sampledCount)} of `;
  return `Age of complete_through, ${share}${formatCount(taskCount, "owner")}`;
}

function describeFullestBuffer(bufferUses) {
  if (bufferUses.length === 0) {
    return ["No source has reported"];
  }
  const getShare = (use) => use.used_bytes / use.limit_bytes;
  const fullest = bufferUses.reduce((best, use) => (getShare(use) > getShare(best) ? use : best));
  const percent = (100 * getShare(fullest)).toFixed(1);
  return [
    createSpan("meter", createElement("span", { className: "sink", style: { width: `${percent}%` } })),
    `${percent}% of ${formatBytes(fullest.limit_bytes)} on ${fullest.worker}, the fullest`,
  ];
}

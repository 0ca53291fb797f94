// The header's state of the job and the cluster, failures and problems, result topics, and rejected records.

import {
  createElement,
  createHint,
  createRow,
  createSpan,
  createTable,
  getElement,
  renderIfChanged,
  setMessage,
} from "./dom.js";
import { formatCount, formatInteger, formatLabel, formatMillis } from "./format.js";

const STATE_COLORS = { running: "healthy", degraded: "critical", failed: "critical", cancelled: "inactive" };
const MAX_FAILURE_COUNT = 5;
const LOST_WORKER_RETENTION_MILLIS = 15 * 60_000;

/** `job` is null if the cluster has none. */
export function renderSummary(job, cluster, nowMillis) {
  const countLive = (nodes) => nodes.filter((node) => node.state === "live").length;
  const items = [
    describeShare(
      countLive(cluster.workers),
      cluster.workers.length + countLostWorkers(job, cluster, nowMillis),
      "workers",
    ),
    describeShare(countLive(cluster.coordinators), cluster.coordinators.length, "coordinators"),
    cluster.storage_is_reachable ? ["fact healthy", "storage reachable"] : ["fact critical", "storage unreachable"],
  ];
  if (job !== null) {
    items.unshift(
      [`pill ${STATE_COLORS[job.state] ?? "warning"}`, job.state],
      describeShare(job.running_task_count, job.task_count, "tasks"),
    );
  }
  renderIfChanged(getElement("summary"), items, () => items.map(([style, text]) => createSpan(style, text)));
}

/** A fenced worker leaves the cluster's list. It counts for a limited time, because its replacement may have another id. */
function countLostWorkers(job, cluster, nowMillis) {
  const listedIds = new Set(cluster.workers.map(({ id }) => id));
  const losses = (job?.recoveries ?? []).filter(
    ({ cause, worker, started_at: startedAt }) =>
      cause === "worker_lost" &&
      !listedIds.has(worker) &&
      nowMillis - Date.parse(startedAt) < LOST_WORKER_RETENTION_MILLIS,
  );
  return new Set(losses.map(({ worker }) => worker)).size;
}

export function renderFailures({ failures, problems, accepted_gaps: gaps }) {
  const lines = failures.slice(0, MAX_FAILURE_COUNT).map(({ task, cause }) => `${task} has stopped: ${cause}`);
  if (failures.length > lines.length) {
    lines.push("More tasks have stopped. `braid status JOB` lists them.");
  }
  lines.push(...problems.map(describeProblem));
  if (gaps.length > 0) {
    const gap = gaps.at(-1);
    lines.push(
      `Rows may lack records. Accepted gaps: ${gaps.length}. The latest, in partition ${formatPartition(gap)}: ${gap.loss}.`,
    );
  }
  renderIfChanged(getElement("failures"), lines, () =>
    lines.map((line) => createElement("p", { className: "banner" }, line)),
  );
}

/** `jobs` is the cluster's list, in which the shown job has the name `shownName`. */
export function renderOtherJobs(jobs, shownName) {
  const troubled = jobs
    .filter(({ name, state }) => name !== shownName && STATE_COLORS[state] === "critical")
    .map(({ name, state }) => ({ name, state }));
  renderIfChanged(getElement("other-jobs"), troubled, () =>
    troubled.map(({ name, state }) =>
      createElement(
        "p",
        { className: "banner" },
        "The job ",
        createElement("a", { href: `#${name}` }, name),
        state === "failed" ? " has failed." : " is degraded.",
      ),
    ),
  );
}

export function renderSinks({ sinks }) {
  getElement("sink-panel").hidden = sinks.length === 0;
  renderIfChanged(getElement("sinks"), sinks, () =>
    createTable(
      ["Topic", "Sink", "View", "Behind by"],
      sinks.map(({ topic, sink, view, lag_ms: lagMillis }) =>
        createRow(topic, sink, view, lagMillis === null ? "unknown" : formatMillis(lagMillis)),
      ),
    ),
  );
}

export function renderRejections(job) {
  const isExact = job.rejected_count_is_current && job.rejected_count !== null;
  getElement("rejected-count").textContent =
    (isExact ? "" : "at least ") + formatInteger(job.rejected_count ?? job.rejected_count_lower_bound);
  const viewCounts = job.view_rejections.map((entry) => `${entry.view}: ${formatInteger(entry.rejected_count)}`);
  setMessage(getElement("view-rejections"), job.rejected_count === 0 ? "" : viewCounts.join(", "));
  const newestFirst = [...job.rejected_records].sort((left, right) => right.offset - left.offset);
  renderIfChanged(getElement("rejected"), newestFirst, (records) =>
    records.length === 0
      ? createHint("Records that are not valid for the job's source appear here.")
      : createTable(
          ["Partition", "Offset", "Reason"],
          records.map((record) => createRow(formatPartition(record), record.offset, createSpan("wrap", record.reason))),
        ),
  );
}

function describeProblem({ cause, task_count: taskCount, duration_ms: durationMillis, message }) {
  const extent = taskCount === 0 ? "" : ` (${formatCount(taskCount, "task")}, for ${formatMillis(durationMillis)})`;
  return `Degraded, ${formatLabel(cause)}${extent}. ${message}`;
}

function describeShare(count, total, noun) {
  const color = count === total && total > 0 ? "healthy" : "warning";
  return [`fact ${color}`, `${formatInteger(count)} of ${formatInteger(total)} ${noun}`];
}

function formatPartition({ topic, partition }) {
  return topic ? `${topic}:${partition}` : partition;
}

// One bar for each recovery, divided into the shares of its phases. Failures precede planned moves.

import {
  createElement,
  createHint,
  createLegend,
  createRow,
  createSpan,
  createTable,
  getElement,
  renderIfChanged,
} from "./dom.js";
import { formatClockTime, formatCount, formatLabel, formatMillis } from "./format.js";

const PHASES = [
  { field: "placed_after_ms", color: "warning", label: "detect and place" },
  { field: "fenced_after_ms", color: "partial", label: "fence" },
  { field: "restored_after_ms", color: "source", label: "restore" },
  { field: "running_after_ms", color: "aggregate", label: "catch up" },
  { field: "committed_after_ms", color: "sink", label: "commit" },
];
const MAX_NAMED_TASK_COUNT = 50;

getElement("recovery-legend").append(
  ...createLegend(Object.fromEntries(PHASES.map(({ color, label }) => [color, label]))),
);

export function renderRecoveries(overview) {
  const nowMillis = overview.history.at(-1).time_ms;
  const recoveries = overview.job.recoveries.map((recovery) => describeRecovery(recovery, nowMillis));
  renderIfChanged(getElement("recoveries"), recoveries, () => {
    if (recoveries.length === 0) {
      return createHint("No task has restarted or moved since the answering coordinator started.");
    }
    const isPlanned = ({ cause }) => cause === "planned_move";
    const rows = recoveries.toSorted((left, right) => isPlanned(left) - isPlanned(right)).map(createRecoveryRow);
    return createTable(["Start", "Cause", "Tasks", "Phases", "Total"], rows);
  });
}

/** The first phase that has not ended lasts until now. */
function describeRecovery(recovery, nowMillis) {
  const elapsedMillis = nowMillis - Date.parse(recovery.started_at);
  let totalMillis = 0;
  const phases = PHASES.map(({ field, color, label }) => {
    const durationMillis = Math.max(0, (recovery[field] ?? elapsedMillis) - totalMillis);
    totalMillis += durationMillis;
    return { color, label, durationMillis };
  });
  return { ...recovery, phases, totalMillis };
}

function createRecoveryRow(recovery) {
  const segments = recovery.phases.map(({ color, label, durationMillis }) =>
    createElement("span", {
      className: color,
      title: `${label}: ${formatMillis(durationMillis)}`,
      style: { width: `${(100 * durationMillis) / Math.max(1, recovery.totalMillis)}%` },
    }),
  );
  const taskNames = recovery.tasks.slice(0, MAX_NAMED_TASK_COUNT).join("\n");
  return createRow(
    formatClockTime(recovery.started_at),
    [formatLabel(recovery.cause), " ", createSpan("hint", recovery.worker)],
    createElement(
      "span",
      { title: taskNames },
      recovery.tasks.length === 1 ? taskNames : formatCount(recovery.tasks.length, "task"),
    ),
    createSpan("phases", segments),
    formatTotal(recovery),
  );
}

function formatTotal({ totalMillis, committed_after_ms: committedMillis, has_exact_times: hasExactTimes }) {
  const text = formatMillis(totalMillis) + (committedMillis === null ? " so far" : "");
  return hasExactTimes === false ? `${text} (this coordinator missed a part)` : text;
}

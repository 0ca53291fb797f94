// The live rows of the hot keys and of the keys that the user looks up, with their tasks.

import { formatPath, getJson, parseExactJson, pollForever, postJson } from "./api.js";
import {
  createElement,
  createHint,
  createLegend,
  createRow,
  createSpan,
  createTable,
  getElement,
  renderIfChanged,
  setMessage,
  setOptions,
} from "./dom.js";
import { compareNames, formatCount, formatInteger, formatLabel, formatMillis } from "./format.js";
import { describeTask, getTaskColor, hasStoppedSource } from "./task-map.js";

const MAX_READ_HOT_KEY_COUNT = 100;
const MAX_LISTED_HOT_KEY_COUNT = 8;
const RANKING_INTERVAL_MILLIS = 4000;
const MAX_WATCHED_KEY_COUNT = 8;
const READ_INTERVAL_MILLIS = 500;
const READ_TIMEOUT_MILLIS = 200;
const PATH_INTERVAL_MILLIS = 5000;
const ACTIVITY_LENGTH = 30;
const MAX_FRESH_AGE_MILLIS = 5000;

/** A key near the threshold is hot only in some blocks, and would otherwise come and go. */
const HOT_KEY_RETENTION_MILLIS = 20_000;

/** Entries by view and key. `keyJson` is sent as typed, since an integer may not fit a double. */
const entries = new Map();
let overview = null;

/** The cluster's wall clock minus `performance.now()`. The browser's wall clock may be wrong. */
let clockOffsetMillis = 0;
let rankingMillis = -Infinity;

getElement("key-legend").append(
  ...createLegend({ healthy: "new version", inactive: "unchanged", critical: "unavailable" }),
);
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  watchKey();
});
getElement("lookup").addEventListener("input", () => getElement("lookup-key").setCustomValidity(""));
pollForever(readAllRows);

export function renderKeys(newOverview) {
  const { job } = newOverview;
  if (overview?.job.name !== job.name) {
    entries.clear();
  }
  const sampleMillis = newOverview.history.at(-1).time_ms;
  if (sampleMillis !== overview?.history.at(-1).time_ms) {
    clockOffsetMillis = sampleMillis - performance.now();
  }
  overview = newOverview;
  setOptions(getElement("lookup-view"), job.views);
  updateHotKeys(job.hot_keys);
  const hiddenCount = listEntries(false).length - MAX_LISTED_HOT_KEY_COUNT;
  setMessage(
    getElement("key-note"),
    hiddenCount > 0 ? `Not shown: ${formatCount(hiddenCount, "hot key")} with fewer events.` : "",
  );
  renderTable();
}

/** Rates are measured between rankings, and rows keep their order meanwhile. */
function maybeRankKeys() {
  const nowMillis = performance.now();
  if (nowMillis - rankingMillis < RANKING_INTERVAL_MILLIS) {
    return;
  }
  for (const entry of entries.values()) {
    // After a failed read, `entry.row` is older than this ranking, so it cannot start an interval.
    const version = entry.status === "ok" ? Number(entry.row.version) : Number.NaN;
    const rate = (1000 * (version - entry.rankedVersion)) / (nowMillis - rankingMillis);
    entry.rate = Number.isNaN(rate) ? null : rate;
    // The rank decays slowly, so that a key is still listed when it turns out to be stale.
    entry.rankingRate = Math.max(entry.rate ?? 0, entry.rankingRate * (isStale(entry) ? 1 : 0.9));
    entry.rankedVersion = version;
  }
  rankingMillis = nowMillis;
}

function getAgeMillis({ row }) {
  return row?.complete_through
    ? Math.max(0, Math.round(performance.now() + clockOffsetMillis - Date.parse(row.complete_through)))
    : null;
}

/** An absent key has no `complete_through`, and its first event may be in the partition of a stopped source. */
function isStale(entry) {
  return entry.status === "absent"
    ? hasStoppedSource(overview.task_map)
    : entry.status === "unavailable" || getAgeMillis(entry) > MAX_FRESH_AGE_MILLIS;
}

function listVisibleEntries() {
  const busiestFirst = listEntries(false).toSorted((left, right) => right.rankingRate - left.rankingRate);
  return [...listEntries(true), ...busiestFirst.slice(0, MAX_LISTED_HOT_KEY_COUNT)];
}

function updateHotKeys(hotKeys) {
  const nowMillis = performance.now();
  const hotIds = new Set(hotKeys.map(({ view, key }) => formatId(view, JSON.stringify(key))));
  for (const [id, entry] of entries) {
    entry.hotMillis = hotIds.has(id) || isStale(entry) ? nowMillis : entry.hotMillis;
    if (!entry.isWatched && nowMillis - entry.hotMillis > HOT_KEY_RETENTION_MILLIS) {
      entries.delete(id);
    }
  }
  for (const { view, key } of hotKeys) {
    if (listEntries(false).length < MAX_READ_HOT_KEY_COUNT) {
      getEntry(view, JSON.stringify(key)).hotMillis = nowMillis;
    }
  }
}

function watchKey() {
  const input = getElement("lookup-key");
  const keyJson = getElement("lookup-json").checked ? input.value : JSON.stringify(input.value);
  try {
    const entry = getEntry(getElement("lookup-view").value, keyJson);
    entry.isWatched = true;
    // Watched keys are evicted in insertion order, and a hot key's entry already exists.
    entries.delete(entry.id);
    entries.set(entry.id, entry);
  } catch (failure) {
    input.setCustomValidity(failure.message);
    input.reportValidity();
    return;
  }
  input.value = "";
  for (const entry of listEntries(true).slice(0, -MAX_WATCHED_KEY_COUNT)) {
    entries.delete(entry.id);
  }
  renderTable();
}

function formatId(view, keyJson) {
  return `${view} ${keyJson}`;
}

function getEntry(view, keyJson) {
  const id = formatId(view, keyJson);
  if (!entries.has(id)) {
    const key = parseExactJson(keyJson);
    entries.set(id, {
      id,
      view,
      key,
      keyJson,
      isWatched: false,
      hotMillis: -Infinity,
      pathMillis: -Infinity,
      activity: [],
      rate: null,
      rankingRate: 0,
    });
  }
  return entries.get(id);
}

function listEntries(isWatched) {
  return [...entries.values()].filter((entry) => entry.isWatched === isWatched);
}

/** A watched key has a request of its own, so that an invalid one does not fail the others. */
async function readAllRows() {
  const batches = [
    ...Map.groupBy(listEntries(false), (entry) => entry.view).values(),
    ...listEntries(true).map((entry) => [entry]),
  ];
  await Promise.all(batches.map(readRows));
  if (overview !== null) {
    maybeRankKeys();
    listVisibleEntries().forEach(maybeReadPath);
    renderTable();
  }
  return Math.max(READ_INTERVAL_MILLIS, (overview?.refresh_interval_ms ?? 0) / 2);
}

async function readRows(batch) {
  const body = `{"timeout_ms":${READ_TIMEOUT_MILLIS},"keys":[${batch.map((entry) => entry.keyJson)}]}`;
  const results = await postJson(formatViewPath(batch[0].view, "batch-get"), body).then(
    (reply) => reply.results,
    (failure) => batch.map(() => ({ status: failure.message })),
  );
  for (const [index, entry] of batch.entries()) {
    recordResult(entry, results[index]);
  }
}

function recordResult(entry, { status, row }) {
  const isAnswered = status === "ok" || status === "absent" || status === "erased";
  const color = row?.version === entry.row?.version ? "inactive" : "healthy";
  entry.activity = [...entry.activity, isAnswered ? color : "critical"].slice(-ACTIVITY_LENGTH);
  entry.status = status;
  if (isAnswered) {
    entry.row = row;
  }
}

/** A URL cannot name a null column, and a browser would resolve the segments `.` and `..`. */
async function maybeReadPath(entry) {
  const columns = [entry.key].flat();
  const hasUrl = columns.every((column) => column !== null && column !== "." && column !== "..");
  if (hasUrl && performance.now() - entry.pathMillis >= PATH_INTERVAL_MILLIS) {
    entry.pathMillis = performance.now();
    const url = `${formatViewPath(entry.view, "paths", ...columns)}?timeout_ms=${READ_TIMEOUT_MILLIS}`;
    entry.path = await getJson(url).catch(({ reply }) =>
      reply?.owner ? { partials: [], ...entry.path, owner: reply.owner } : entry.path,
    );
  }
}

function formatViewPath(view, ...segments) {
  return formatPath("v1", "jobs", overview.job.name, "views", view, ...segments);
}

/** Rows are rebuilt only when the keys change, so a click on a row's button is not lost. */
function renderTable() {
  const listed = listVisibleEntries();
  renderIfChanged(getElement("keys"), [overview.job.name, listed.map(({ id, isWatched }) => [id, isWatched])], () =>
    listed.length === 0
      ? createHint("No key is hot. Enter a key to watch its row.")
      : createTable(
          ["Key", "Reads", "Events/s", "Version", "Age", "Row", "Owner", "Partial tasks"],
          listed.map(createKeyRow),
        ),
  );
  for (const [index, row] of getElement("keys").querySelectorAll("tbody tr").entries()) {
    updateKeyRow(row.cells, listed[index]);
  }
}

/** The last column of a windowed view's key is the window's start. */
function formatKey({ view, key, keyJson }) {
  if (overview.windowed_views.includes(view)) {
    const columns = [key].flat().map(String);
    return [...columns.slice(0, -1), formatWindowTime(columns.at(-1))].join(" ");
  }
  return typeof key === "string" ? key : keyJson;
}

function formatWindowTime(text) {
  return new Date(Number(text)).toJSON()?.replace(".000Z", "Z") ?? text;
}

function createKeyRow(entry) {
  const onclick = () => {
    entries.delete(entry.id);
    renderTable();
  };
  const text = formatKey(entry);
  const label = [
    createSpan("hint", entry.view),
    " ",
    createElement("bdi", { className: "key", title: text }, text),
    entry.isWatched
      ? createElement("button", { type: "button", className: "remove", ariaLabel: "Stop watching", onclick }, "×")
      : null,
  ];
  return createRow(label, "", "", "", "", "", "", "");
}

function updateKeyRow([, activityCell, rateCell, versionCell, ageCell, rowCell, ownerCell, partialCell], entry) {
  const { activity, status, row, path } = entry;
  renderIfChanged(activityCell, activity, () =>
    createSpan(
      "activity",
      activity.map((color) => createSpan(color)),
    ),
  );
  renderIfChanged(rateCell, entry.rate, (rate) => (rate === null ? "–" : formatInteger(Math.round(rate))));
  renderIfChanged(ageCell, [isStale(entry), formatMillis(getAgeMillis(entry))], ([isMarked, age]) =>
    createSpan(isMarked ? "pill critical" : "", age),
  );
  renderIfChanged(versionCell, row?.version ?? null, (version) =>
    version === null ? "" : formatInteger(BigInt(version)),
  );
  renderIfChanged(rowCell, status === "ok" ? listValues(entry) : (status ?? ""), (values) =>
    typeof values === "string"
      ? createSpan("hint wrap", values)
      : createSpan(
          "values",
          values.map(([name, value]) => createSpan("", createSpan("hint", name), " ", value)),
        ),
  );
  const locateTask = (id) => describeTask(overview.task_map, id);
  renderIfChanged(ownerCell, path ? [locateTask(path.owner)] : [], (tasks) =>
    tasks.flatMap((task) => [
      createTaskCell(task, "aggregate", task.id),
      createSpan("hint", ` ${describePlacement(task)}`),
    ]),
  );
  renderIfChanged(partialCell, path?.partials.toSorted(compareNames).map(locateTask) ?? [], (tasks) =>
    createElement(
      "span",
      { className: "cells", ariaLabel: formatCount(tasks.length, "partial task") },
      tasks.map((task) => createTaskCell(task, "partial")),
    ),
  );
}

/** A row starts with its grouping columns, which the first cell already shows. */
function listValues({ row, key }) {
  const columns = new Set([key].flat().map(String));
  return Object.entries(row)
    .filter(
      ([name, value], index) =>
        name !== "version" && name !== "complete_through" && !(index < columns.size && columns.has(String(value))),
    )
    .map(([name, value]) => [
      name,
      name === "window_start" || name === "window_end" ? formatWindowTime(String(value)) : String(value),
    ]);
}

function describePlacement({ worker, state }) {
  return state === "running"
    ? worker
    : `${worker}, ${state === "catching_up" ? "behind" : "down"} (${formatLabel(state)})`;
}

function createTaskCell(task, kind, label = task.id.slice(task.id.lastIndexOf("-") + 1)) {
  return createElement(
    "span",
    {
      className: `task ${getTaskColor({ kind, state: task.state })}`,
      title: `${task.id} on ${describePlacement(task)}`,
    },
    label,
  );
}

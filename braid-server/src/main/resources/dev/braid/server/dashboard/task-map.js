// The tasks by rack and worker. A small cluster has one card for each worker. A large one has one
// tile for each, and cards only for the workers that match the filter or need attention.

import { createWorkerButton } from "./demo.js";
import { createElement, createLegend, createSpan, getElement, renderIfChanged, setMessage } from "./dom.js";
import { compareNames, formatCount, formatInteger, formatLabel } from "./format.js";

const MAX_CARD_COUNT = 24;
const MAX_TASKS_PER_CARD = 200;
const UNKNOWN_RACK = "unknown rack";

const filter = getElement("map-filter");
const rememberedRacks = new Map();
let current = null;

getElement("map-legend").append(
  ...createLegend({
    source: "source",
    partial: "partial",
    aggregate: "aggregate",
    sink: "sink",
    warning: "recovering",
    critical: "down",
  }),
);
filter.addEventListener("input", renderWorkers);
getElement("map-tiles").addEventListener("click", ({ target }) => {
  if (target.value) {
    filter.value = filter.value === target.value ? "" : target.value;
    renderWorkers();
  }
});

export function renderTaskMap(overview, isDemo) {
  const tasks = listTasks(overview.task_map);
  const workers = listWorkers(overview, tasks);
  current = { workers, isDemo, unplacedCount: tasks.filter((task) => task.state === "pending").length };
  setMessage(getElement("load"), overview.cluster.load?.message ?? "");
  renderWorkers();
}

/** Returns a task's id, worker and state. */
export function describeTask(taskMap, taskId) {
  const separator = taskId.lastIndexOf("-") + 1;
  const stageIndex = taskMap.stages.findIndex((stage) => stage.prefix === taskId.slice(0, separator));
  const index = taskMap.stages
    .slice(0, stageIndex)
    .reduce((sum, stage) => sum + stage.task_count, Number(taskId.slice(separator)));
  const worker = Object.keys(taskMap.workers).find((id) => taskMap.workers[id].includes(index));
  return { id: taskId, worker: worker ?? "no worker", state: taskMap.states[index] ?? "running" };
}

export function hasStoppedSource(taskMap) {
  return listTasks(taskMap).some(({ kind, state }) => kind === "source" && state !== "running");
}

function listTasks({ stages, states }) {
  const tasks = [];
  for (const { prefix, kind, task_count } of stages) {
    for (let index = 0; index < task_count; index++) {
      tasks.push({ prefix, kind, index, state: states[tasks.length] ?? "running" });
    }
  }
  return tasks;
}

/** A worker leaves the cluster's list once it is fenced. It stays here while a recovery names it. */
function listWorkers({ cluster, job, task_map }, tasks) {
  const workers = new Map();
  for (const { worker: id } of job.recoveries.filter(({ cause }) => cause === "worker_lost")) {
    workers.set(id, { id, rack: rememberedRacks.get(id) ?? UNKNOWN_RACK, state: "lost", isLost: true, tasks: [] });
  }
  const taskIndexes = new Map(Object.entries(task_map.workers));
  for (const { id, rack, state, utilization_percent: utilization } of cluster.workers) {
    const ownTasks = (taskIndexes.get(id) ?? []).map((index) => tasks[index]);
    const isLost = state === "suspected" || state === "revoked";
    workers.set(id, { id, rack, state, utilization, isLost, tasks: ownTasks });
  }
  rememberedRacks.clear();
  for (const { id, rack } of workers.values()) {
    rememberedRacks.set(id, rack);
  }
  return [...workers.values()]
    .map((worker) => ({ ...worker, color: getWorkerColor(worker) }))
    .sort((left, right) => compareNames(left.rack, right.rack) || compareNames(left.id, right.id));
}

export function getTaskColor({ kind, state }) {
  if (state === "running") {
    return kind;
  }
  return state === "restoring" || state === "catching_up" ? "warning" : "critical";
}

function getWorkerColor({ isLost, state, tasks }) {
  const colors = new Set(tasks.map(getTaskColor));
  if (isLost || colors.has("critical")) {
    return "critical";
  }
  if (colors.has("warning") || state === "draining") {
    return "warning";
  }
  return tasks.length === 0 ? "inactive" : "healthy";
}

function renderWorkers() {
  const { workers, isDemo, unplacedCount } = current;
  const isLarge = workers.length > MAX_CARD_COUNT;
  const query = filter.value.trim();
  const isMatch = selectMatcher(workers, query);
  const matches = query === "" && isLarge ? listTroubledWorkers(workers) : findWorkers(workers, isMatch);
  const isSelected = (task) => query !== "" && isMatch(task.prefix + task.index);
  const cards = matches.slice(0, MAX_CARD_COUNT);
  const marked = new Set(query === "" ? workers : matches);
  const tiles = workers.map((worker) => ({
    id: worker.id,
    rack: worker.rack,
    className: `tile ${worker.color}${marked.has(worker) ? "" : " dimmed"}`,
    title: `${worker.id}: ${worker.state}, ${formatCount(worker.tasks.length, "task")}`,
  }));
  renderIfChanged(getElement("map-tiles"), isLarge ? tiles : [], (model) => createRacks(model, createTile));
  renderIfChanged(getElement("map-cards"), { cards, query }, () =>
    createRacks(cards, (worker) => createCard(worker, isSelected, isDemo)),
  );
  const notes = [
    unplacedCount > 0 && `Without a worker: ${formatCount(unplacedCount, "task")}.`,
    isLarge && "Each tile is a worker. Select one to see its tasks.",
    matches.length > cards.length && `The cards show ${cards.length} of ${formatInteger(matches.length)} workers.`,
    query !== "" && matches.length === 0 && "Nothing matches the filter.",
  ];
  setMessage(getElement("map-note"), notes.filter(Boolean).join(" "));
}

/** Workers with tasks that do not run come before the lost ones, which have none. */
function listTroubledWorkers(workers) {
  const troubled = workers.filter(({ color }) => color === "critical" || color === "warning");
  return troubled.toSorted((left, right) => (left.tasks.length === 0) - (right.tasks.length === 0));
}

/** Returns the strictest test of names that finds something, so `sellers 1` does not find `aggregate-sellers-10`. */
function selectMatcher(workers, query) {
  const suffix = `-${query.replaceAll(/\s+/g, "-")}`;
  const strictMatchers = [(name) => query === "" || name === query, (name) => `-${name}`.endsWith(suffix)];
  return strictMatchers.find((isMatch) => findWorkers(workers, isMatch).length > 0) ?? ((name) => name.includes(query));
}

function findWorkers(workers, isMatch) {
  return workers.filter(
    ({ id, rack, tasks }) => isMatch(id) || isMatch(rack) || tasks.some((task) => isMatch(task.prefix + task.index)),
  );
}

function createRacks(workers, createWorker) {
  return [...Map.groupBy(workers, (worker) => worker.rack)].map(([rack, members]) =>
    createElement(
      "div",
      { className: "rack", style: { flexGrow: members.length } },
      createElement("h3", {}, rack),
      createElement("div", { className: "members" }, members.map(createWorker)),
    ),
  );
}

function createTile({ id, className, title }) {
  return createElement("button", { type: "button", className, title, value: id, tabIndex: -1 });
}

function createCard(worker, isSelected, isDemo) {
  const isPriority = (task) => task.state !== "running" || isSelected(task);
  const listed = new Set(
    worker.tasks.toSorted((left, right) => isPriority(right) - isPriority(left)).slice(0, MAX_TASKS_PER_CARD),
  );
  const stages = Map.groupBy(
    worker.tasks.filter((task) => listed.has(task)),
    (task) => task.prefix,
  );
  const utilization = Number.isInteger(worker.utilization) ? `, ${worker.utilization}% busy` : "";
  const state = worker.state === "live" ? formatCount(worker.tasks.length, "task") + utilization : worker.state;
  return createElement(
    "article",
    { className: `card ${worker.color}` },
    createElement(
      "h4",
      {},
      createSpan("swatch"),
      worker.id,
      createSpan("hint", state),
      isDemo ? createWorkerButton(worker) : null,
    ),
    createSpan(
      "stages",
      [...stages].map(([prefix, tasks]) => createStage(prefix, tasks, isSelected)),
    ),
    worker.tasks.length > listed.size
      ? createSpan("hint", `and ${formatInteger(worker.tasks.length - listed.size)} more`)
      : null,
  );
}

function createStage(prefix, tasks, isSelected) {
  const cells = tasks.map((task) => {
    const id = prefix + task.index;
    const className = `task ${getTaskColor(task)}${isSelected(task) ? " selected" : ""}`;
    return createElement("span", { className, title: `${id}: ${formatLabel(task.state)}` }, task.index);
  });
  return createSpan("stage", createSpan("hint", prefix.slice(0, -1)), createSpan("cells", cells));
}

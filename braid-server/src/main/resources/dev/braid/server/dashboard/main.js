// Polls the overview of the selected job, and passes it to the page's parts.

import { ApiError, formatPath, getJson, pollForever, storeToken } from "./api.js";
import { getElement, setMessage, setOptions } from "./dom.js";
import { renderKeys } from "./keys.js";
import { renderRecoveries } from "./recoveries.js";
import { renderFailures, renderRejections, renderSinks, renderSummary } from "./summary.js";
import { renderTaskMap } from "./task-map.js";
import { renderTrends } from "./trends.js";

const RETRY_INTERVAL_MILLIS = 1000;
const JOB_LIST_INTERVAL_MILLIS = 15_000;
const UNAUTHORIZED = 401;
const NOT_FOUND = 404;

const content = document.querySelector("main");
const jobSelect = getElement("job");
const tokenForm = getElement("token-form");
const settings = await getJson("/dashboard/settings.json");
let jobListMillis = -Infinity;
let overview = null;

jobSelect.addEventListener("change", () => {
  location.hash = jobSelect.value;
  refreshPage();
});
tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value.trim());
  tokenForm.reset();
  refreshPage();
});
getElement("period").addEventListener("change", redrawTrends);
window.addEventListener("resize", redrawTrends);
pollForever(refreshPage);

/** Returns the time until the next refresh. After a failure the old data stays, dimmed. */
async function refreshPage() {
  try {
    const jobName = await selectJob();
    const intervalMillis = jobName === "" ? await showEmptyCluster() : await showJob(jobName);
    tokenForm.hidden = true;
    document.body.classList.remove("stale");
    return intervalMillis;
  } catch (failure) {
    showFailure(failure);
    return RETRY_INTERVAL_MILLIS;
  }
}

/** Returns the job that the URL's fragment names, or else the first, or an empty string. */
async function selectJob() {
  if (jobSelect.value === "" || performance.now() - jobListMillis >= JOB_LIST_INTERVAL_MILLIS) {
    const { jobs } = await getJson("/v1/jobs");
    jobListMillis = performance.now();
    setOptions(
      jobSelect,
      jobs.filter(({ state }) => state !== "deleting").map(({ name }) => name),
    );
    jobSelect.hidden = jobSelect.value === "";
  }
  const requested = location.hash.slice(1);
  if ([...jobSelect.options].some((option) => option.value === requested)) {
    jobSelect.value = requested;
  }
  return jobSelect.value;
}

async function showEmptyCluster() {
  renderSummary(null, await getJson("/v1/cluster"));
  content.hidden = true;
  setMessage(getElement("notice"), "The cluster has no job. `braid submit JOB.sql` starts one.");
  return JOB_LIST_INTERVAL_MILLIS / 5;
}

async function showJob(jobName) {
  const reply = await getJson(formatPath("v1", "jobs", jobName, "overview"));
  if (jobName === jobSelect.value) {
    overview = reply;
    setMessage(getElement("notice"), "");
    content.hidden = false;
    renderSummary(overview.job, overview.cluster);
    renderFailures(overview.job);
    renderTrends(overview);
    renderSinks(overview.job);
    renderTaskMap(overview, settings.is_demo);
    renderKeys(overview);
    renderRecoveries(overview);
    renderRejections(overview.job);
  }
  // A little more than the interval, or every other reply would be the cached one.
  return 1.05 * reply.refresh_interval_ms;
}

function showFailure(failure) {
  const status = failure instanceof ApiError ? failure.status : null;
  tokenForm.hidden = status !== UNAUTHORIZED;
  if (status === NOT_FOUND) {
    jobListMillis = -Infinity;
  }
  document.body.classList.add("stale");
  const subject = status === null ? "This node does not answer, so try another one" : "No current data";
  setMessage(getElement("notice"), `${subject}: ${failure.message}`);
}

function redrawTrends() {
  if (overview !== null) {
    renderTrends(overview);
  }
}

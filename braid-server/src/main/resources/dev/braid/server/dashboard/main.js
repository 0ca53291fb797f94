// Polls the overview of the selected job, and passes it to the page's parts.

import { ApiError, formatPath, getJson, pollForever, storeToken } from "./api.js";
import { getElement, setMessage, setOptions } from "./dom.js";
import { formatClockTime, formatMillis } from "./format.js";
import { renderKeys } from "./keys.js";
import { renderRecoveries } from "./recoveries.js";
import { renderFailures, renderOtherJobs, renderRejections, renderSinks, renderSummary } from "./summary.js";
import { renderTaskMap } from "./task-map.js";
import { renderTrends } from "./trends.js";

const RETRY_INTERVAL_MILLIS = 1000;
const JOB_LIST_INTERVAL_MILLIS = 15_000;
const REPLY_WARNING_MILLIS = 3000;
const UNAUTHORIZED = 401;
const NOT_FOUND = 404;

const content = document.querySelector("main");
const jobSelect = getElement("job");
const tokenForm = getElement("token-form");
const settings = await getJson("/dashboard/settings.json");
let jobListMillis = -Infinity;
let jobs = [];
let overview = null;

jobSelect.addEventListener("change", () => {
  location.hash = jobSelect.value;
});
window.addEventListener("hashchange", refreshPage);
tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const isStored = storeToken(getElement("token").value);
  setMessage(getElement("token-error"), isStored ? "" : "A token has only printable ASCII characters.");
  tokenForm.reset();
  refreshPage();
});
getElement("period").addEventListener("change", redrawTrends);
window.addEventListener("resize", redrawTrends);
pollForever(refreshPage);

/** Returns the time until the next refresh. After a failure the old data stays, dimmed. */
async function refreshPage() {
  const warningTimer = setTimeout(
    () => showFailure(new Error(`no reply within ${formatMillis(REPLY_WARNING_MILLIS)}`)),
    REPLY_WARNING_MILLIS,
  );
  try {
    const jobName = await selectJob();
    const intervalMillis = jobName === "" ? await showMissingJob() : await showJob(jobName);
    tokenForm.hidden = true;
    document.body.classList.remove("stale");
    return intervalMillis;
  } catch (failure) {
    showFailure(failure);
    return RETRY_INTERVAL_MILLIS;
  } finally {
    clearTimeout(warningTimer);
  }
}

/** Returns the job that the URL's fragment names, or the first without a fragment. It is empty if there is none. */
async function selectJob() {
  const requested = location.hash.slice(1);
  const isListed = [...jobSelect.options].some((option) => requested === "" || option.value === requested);
  if (!isListed || performance.now() - jobListMillis >= JOB_LIST_INTERVAL_MILLIS) {
    jobs = (await getJson("/v1/jobs")).jobs;
    jobListMillis = performance.now();
    setOptions(
      jobSelect,
      jobs.filter(({ state }) => state !== "deleting").map(({ name }) => name),
    );
    jobSelect.hidden = jobSelect.length === 0;
  }
  jobSelect.value = requested || jobSelect.value || jobSelect.options[0]?.value;
  return jobSelect.value;
}

async function showMissingJob() {
  renderSummary(null, await getJson("/v1/cluster"));
  content.hidden = true;
  const name = location.hash === "" ? "" : ` named '${location.hash.slice(1)}'`;
  setMessage(getElement("notice"), `The cluster has no job${name}. \`braid submit JOB.sql\` starts one.`);
  return JOB_LIST_INTERVAL_MILLIS / 5;
}

async function showJob(jobName) {
  const reply = await getJson(formatPath("v1", "jobs", jobName, "overview"));
  if (jobName === jobSelect.value) {
    overview = reply;
    setMessage(getElement("notice"), "");
    content.hidden = false;
    renderSummary(overview.job, overview.cluster, overview.history.at(-1).time_ms);
    renderFailures(overview.job);
    renderOtherJobs(jobs, jobName);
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
  const age = overview === null ? "" : ` The figures are from ${formatClockTime(overview.history.at(-1).time_ms)}.`;
  setMessage(getElement("notice"), `${subject}: ${failure.message}.${age}`);
}

function redrawTrends() {
  if (overview !== null) {
    renderTrends(overview);
  }
}

// Signs in, selects the page that the URL's fragment names, and refreshes it.

import {
  describeOutage,
  fetchJson,
  getNodeAddresses,
  getNodeAddressesTime,
  hasToken,
  removeToken,
  storeNodeAddresses,
  storeToken,
} from "./api.js";
import { createElement, createRegion } from "./dom.js";
import { formatDuration } from "./format.js";
import { createJobPage } from "./job-page.js";
import { createOverviewPage } from "./overview-page.js";

const MIN_REFRESH_MILLIS = 1500;
const MAX_REFRESH_MILLIS = 5000;

/** A page that does not show the nodes still refreshes the links of the banner. */
const MAX_ADDRESS_AGE_MILLIS = 15_000;

/** After this time without an answer, the page is marked as out of date. */
const SLOW_REFRESH_MILLIS = 3000;
const SLOW_MESSAGE = "The cluster answers slowly, so this page may be out of date.";

/** The codes of errors that concern the cluster and not the request; a silent node has none. */
const OUTAGE_CODES = ["UNAVAILABLE", "BUSY", undefined];

/** A slow cluster is asked less often: at most one part in this many of the time. */
const REFRESH_DELAY_FACTOR = 10;

const pageContainer = document.getElementById("page");
const errorMessage = document.getElementById("error");
const signInForm = document.getElementById("sign-in");
const signOutButton = document.getElementById("sign-out");
const identityLabel = document.getElementById("identity");
const banner = createRegion("", renderBanner);
let currentPage = null;

function renderBanner(message, ageSeconds, addresses) {
  const links = addresses.flatMap((address) => [
    " ",
    createElement("a", { href: `${location.protocol}//${address}/${location.hash}` }, address),
  ]);
  return [
    message,
    createElement(
      "span",
      {},
      ageSeconds === null ? "" : ` Last updated ${formatDuration(ageSeconds)} ago.`,
    ),
    createElement("span", {}, links.length === 0 ? "" : " Other nodes, which were up then:", links),
  ];
}

/** After an outage, also shows the page's age and other nodes. */
function showError(message, isOutage = false) {
  const ageMillis = isOutage ? Date.now() - currentPage.refreshedAtMillis : Number.NaN;
  const ageSeconds = Number.isNaN(ageMillis) ? null : Math.ceil(ageMillis / 1000);
  banner.update(message, ageSeconds, (isOutage && getNodeAddresses()) || []);
  errorMessage.hidden = message === "";
  pageContainer.classList.toggle("stale", message !== "");
}

/** Refreshes `page`, warns while that is slow, and returns the failure or null. */
async function loadPage(page) {
  let isPending = true;
  const timer = setInterval(async () => {
    const outage = await describeOutage();
    if (isPending && page === currentPage) {
      showError(outage ?? SLOW_MESSAGE, true);
    }
  }, SLOW_REFRESH_MILLIS);
  try {
    await Promise.all([page.refresh(), showIdentity(), findOtherNodes()]);
    page.refreshedAtMillis = Date.now();
    return null;
  } catch (error) {
    // The error of a cluster that waits for absent voters, or yields to another history, says so.
    // Requests that wait for a leader fill the node's queue, so BUSY is a symptom too.
    const isUnexplained =
      OUTAGE_CODES.includes(error.code) && !/cluster (recover|resume)/.test(error.message);
    const outage = isUnexplained ? await describeOutage() : null;
    const message = outage ?? (error.code === "BUSY" ? SLOW_MESSAGE : null);
    return message ? new Error(message) : error;
  } finally {
    isPending = false;
    clearInterval(timer);
  }
}

async function refreshPage(page) {
  let delayMillis = 0;
  // A hidden tab sends no request, and keeps its warning.
  if (!document.hidden) {
    const startMillis = performance.now();
    const failure = await loadPage(page);
    if (page !== currentPage) {
      return;
    }
    if (failure?.code === "UNAUTHORIZED") {
      signOut();
    }
    showError(failure?.message ?? "", failure !== null && OUTAGE_CODES.includes(failure.code));
    delayMillis = failure ? 0 : REFRESH_DELAY_FACTOR * (performance.now() - startMillis);
  }
  setTimeout(
    () => page === currentPage && refreshPage(page),
    Math.max(MIN_REFRESH_MILLIS, Math.min(delayMillis, MAX_REFRESH_MILLIS)),
  );
}

async function findOtherNodes() {
  if (Date.now() - getNodeAddressesTime() > MAX_ADDRESS_AGE_MILLIS) {
    storeNodeAddresses(await fetchJson("cluster"));
  }
}

async function showIdentity() {
  if (identityLabel.textContent === "") {
    const identity = await fetchJson("identity");
    identityLabel.textContent = identity.admin ? `${identity.user} (administrator)` : identity.user;
  }
}

function showPage() {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (token) {
    storeToken(token);
    identityLabel.textContent = "";
    history.replaceState(null, "", "#/");
  }
  showError("");
  signInForm.hidden = hasToken();
  signOutButton.hidden = !hasToken();
  if (!hasToken()) {
    currentPage = null;
    identityLabel.textContent = "";
    pageContainer.replaceChildren();
    return;
  }
  const jobId = location.hash.match(/^#\/jobs\/([\w-]+)$/)?.[1];
  currentPage = jobId ? createJobPage(jobId) : createOverviewPage();
  document.title = jobId ? `${jobId} · deltaspan` : "deltaspan";
  pageContainer.replaceChildren(...currentPage.elements);
  refreshPage(currentPage);
}

function signOut() {
  removeToken();
  showPage();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(signInForm.elements.token.value);
  signInForm.reset();
  showPage();
});
signOutButton.addEventListener("click", signOut);
addEventListener("hashchange", showPage);
errorMessage.append(banner.element);
showPage();

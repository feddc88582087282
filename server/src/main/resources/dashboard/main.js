// Signs in, selects the page that the URL's fragment names, and refreshes it.

import { fetchJson, hasToken, removeToken, storeToken } from "./api.js";
import { createJobPage } from "./job-page.js";
import { createOverviewPage } from "./overview-page.js";

const MIN_REFRESH_MILLIS = 1500;

/** A slow cluster is asked less often: at most one part in this many of the time. */
const REFRESH_DELAY_FACTOR = 10;

const pageContainer = document.getElementById("page");
const errorMessage = document.getElementById("error");
const signInForm = document.getElementById("sign-in");
const signOutButton = document.getElementById("sign-out");
const identityLabel = document.getElementById("identity");
let currentPage = null;

function showError(message) {
  errorMessage.textContent = message;
  errorMessage.hidden = message === "";
}

async function refreshPage(page) {
  const startMillis = performance.now();
  let failure = null;
  try {
    if (!document.hidden) {
      await Promise.all([page.refresh(), showIdentity()]);
    }
  } catch (error) {
    failure = error;
  }
  if (page !== currentPage) {
    return;
  }
  if (failure?.code === "UNAUTHORIZED") {
    signOut();
  }
  showError(failure?.message ?? "");
  const delayMillis = failure ? 0 : REFRESH_DELAY_FACTOR * (performance.now() - startMillis);
  setTimeout(
    () => page === currentPage && refreshPage(page),
    Math.max(MIN_REFRESH_MILLIS, Math.min(delayMillis, 30_000)),
  );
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
showPage();

// Reads the HTTP API with the token of this browser tab.

const TOKEN_KEY = "deltaspan-token";
const TIMEOUT_MILLIS = 30_000;
const READINESS_TIMEOUT_MILLIS = 2000;
const NO_ANSWER = `${location.host} does not answer, so this page may be out of date. Every other node serves the dashboard too.`;
const NO_LEADER = `The cluster has no leader, or ${location.host} cannot reach it, so this page may be out of date. Check that most voters run.`;

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Stores a token. Characters that a header cannot carry are escaped, so the node refuses them. */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, encodeURI(token.trim().toWellFormed()));
}

export function removeToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Returns why this node cannot serve requests, or null if it is ready. */
export async function describeOutage() {
  try {
    const signal = AbortSignal.timeout(READINESS_TIMEOUT_MILLIS);
    return (await fetch("/v1/ready", { signal })).ok ? null : NO_LEADER;
  } catch {
    return NO_ANSWER;
  }
}

/** Returns the response's JSON. The error of a refused request has the API's `code`. */
export async function fetchJson(path) {
  let response;
  try {
    response = await fetch(`/v1/${path}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
      signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    });
  } catch (cause) {
    throw new Error(NO_ANSWER, { cause });
  }
  const body = await response.json();
  if (!response.ok) {
    throw Object.assign(new Error(body.message), { code: body.code });
  }
  return body;
}

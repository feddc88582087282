// Reads the HTTP API with the token of this browser tab.

const TOKEN_KEY = "deltaspan-token";
const ADDRESSES_KEY = "deltaspan-node-addresses";
const MAX_ADDRESS_COUNT = 3;
const TIMEOUT_MILLIS = 30_000;
const READINESS_TIMEOUT_MILLIS = 2000;
const NO_ANSWER = `${location.host} does not answer, so this page may be out of date.`;
const NO_LEADER = `The cluster has no leader, or ${location.host} cannot reach it, so this page may be out of date. Check that most voters run.`;

let addressesStoredAtMillis = 0;

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** Stores a token. Characters that a header cannot carry are escaped, so the node refuses them. */
export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, encodeURI(token.trim().toWellFormed()));
}

export function removeToken() {
  sessionStorage.clear();
}

/** Remembers some nodes that are up, on distinct machines, for when this one stops answering. */
export function storeNodeAddresses({ nodes }) {
  const ownMachine = nodes.find((node) => node.http_address === location.host)?.machine;
  const others = nodes.filter((node) => node.state === "up" && node.machine !== ownMachine);
  const addresses = [...new Map(others.map((node) => [node.machine, node.http_address])).values()];
  sessionStorage.setItem(ADDRESSES_KEY, JSON.stringify(addresses.slice(0, MAX_ADDRESS_COUNT)));
  addressesStoredAtMillis = Date.now();
}

export function getNodeAddressesTime() {
  return addressesStoredAtMillis;
}

/** Returns null until a page has read the cluster's status. */
export function getNodeAddresses() {
  return JSON.parse(sessionStorage.getItem(ADDRESSES_KEY));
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

/**
 * Posts `body` if there is one. The error of a refused request has the API's `code`. `signal`
 * aborts the request and its response.
 */
export async function sendRequest(path, body, { signal, timeoutMillis = TIMEOUT_MILLIS } = {}) {
  let response;
  try {
    response = await fetch(`/v1/${path}`, {
      method: body === undefined ? "GET" : "POST",
      headers: {
        Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
        "Content-Type": "application/json",
      },
      body: JSON.stringify(body),
      signal: AbortSignal.any([AbortSignal.timeout(timeoutMillis), ...(signal ? [signal] : [])]),
    });
  } catch (cause) {
    throw new Error(NO_ANSWER, { cause });
  }
  if (!response.ok) {
    const { message, code } = await response.json();
    throw Object.assign(new Error(message), { code });
  }
  return response;
}

export async function fetchJson(path) {
  return (await sendRequest(path)).json();
}

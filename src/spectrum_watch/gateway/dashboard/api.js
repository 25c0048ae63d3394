// The HTTP API.

import { deleteDrafts } from "./drafts.js";

const TOKEN_KEY = "spectrum-watch-token";
export const QUERY_TIMEOUT_MS = 60_000;

let pendingToken = null;

export class MissingTokenError extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

export function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  deleteDrafts();
  location.reload();
}

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

export function buildUrl(path, parameters = {}) {
  const entries = Object.entries(parameters).filter(([, value]) => value != null && value !== "");
  return entries.length ? `${path}?${new URLSearchParams(entries)}` : path;
}

/** Rethrow the `error` of a request or of reading its body, without the browser's own wording. */
export function throwRequestError(error) {
  if (error.name === "TimeoutError") throw new Error("the gateway did not answer in time");
  throw error instanceof TypeError ? new Error("the connection to the gateway failed") : error;
}

/** Return a successful response, asking the user for a token as often as the gateway demands. */
export async function sendRequest(path, parameters, options = {}) {
  const url = buildUrl(path, parameters);
  // A token for a change replaces the stored one only once it is accepted, since reads need that.
  for (let enteredToken = null; ; ) {
    const storedToken = sessionStorage.getItem(TOKEN_KEY);
    const token = enteredToken ?? storedToken;
    const headers = { ...options.headers, ...(token && { authorization: `Bearer ${token}` }) };
    const signal = options.timeoutMs ? AbortSignal.timeout(options.timeoutMs) : options.signal;
    const response = await fetch(url, { ...options, headers, signal }).catch(throwRequestError);
    const isRefused = [401, 403].includes(response.status);
    if (enteredToken && !isRefused && response.status < 500) sessionStorage.setItem(TOKEN_KEY, enteredToken);
    if (response.ok) return response;
    if (!isRefused) {
      const body = await response.json().catch(() => ({}));
      const message = body.detail ?? `the gateway or its proxy failed (HTTP ${response.status})`;
      throw Object.assign(new Error(message, { cause: response }), { body });
    }
    enteredToken = null;
    if (storedToken === sessionStorage.getItem(TOKEN_KEY)) {
      const text = await (pendingToken ??= promptForToken(token, describeRoles(path, options.method)));
      if (options.method) enteredToken = text;
      else sessionStorage.setItem(TOKEN_KEY, text);
    }
  }
}

export async function getJson(path, parameters, options = { timeoutMs: QUERY_TIMEOUT_MS }) {
  return (await sendRequest(path, parameters, options)).json().catch(throwRequestError);
}

/** Return the first frame that is not saved. It fails unless the gateway's log is current. */
export async function fetchEndFrame() {
  const readiness = await sendRequest("readyz", {}, { timeoutMs: QUERY_TIMEOUT_MS });
  return Number(readiness.headers.get("spectrum-from-frame"));
}

function describeRoles(path, method) {
  if (!method) return "a read or admin";
  return path.endsWith("/actions") ? "an officer or an admin" : "an admin";
}

function promptForToken(rejectedToken, roles) {
  const dialog = document.getElementById("token-dialog");
  const form = dialog.querySelector("form");
  dialog.querySelector("b").textContent = roles;
  dialog.querySelector(".error").hidden = !rejectedToken;
  dialog.querySelector("[type=button]").onclick = () => dialog.close();
  form.reset();
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve, reject) => {
    dialog.onclose = () => {
      pendingToken = null;
      if (!dialog.returnValue) return reject(new MissingTokenError("no token was given"));
      resolve(form.elements.token.value.trim());
    };
  });
}

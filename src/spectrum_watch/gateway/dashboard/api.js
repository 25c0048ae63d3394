// The HTTP API. Event streams use fetch, because EventSource cannot send a bearer token.

const TOKEN_KEY = "spectrum-watch-token";
const RETRY_DELAY_MS = 1000;
const STALL_TIMEOUT_MS = 25_000; // Gateways send a heartbeat every 10 s.

let pendingToken = null;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

export function buildUrl(path, parameters = {}) {
  const entries = Object.entries(parameters).filter(([, value]) => value != null && value !== "");
  return entries.length ? `${path}?${new URLSearchParams(entries)}` : path;
}

/** Return a successful response, asking the user for a token as often as the gateway demands. */
export async function sendRequest(path, parameters, options = {}) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    const headers = { ...options.headers, ...(token && { authorization: `Bearer ${token}` }) };
    const signal = options.timeoutMs ? AbortSignal.timeout(options.timeoutMs) : options.signal;
    const response = await fetch(buildUrl(path, parameters), { headers, signal });
    if (response.ok) return response;
    if (response.status !== 401) {
      const body = await response.json().catch(() => ({}));
      throw new Error(body.detail ?? `HTTP status ${response.status}`);
    }
    if (token === sessionStorage.getItem(TOKEN_KEY)) await (pendingToken ??= promptForToken(token));
  }
}

export async function getJson(path, parameters, options) {
  return (await sendRequest(path, parameters, options)).json();
}

/** Call `handleEvent` with each event's JSON, resuming after the last event id for ever. */
export async function followEvents(path, parameters, handleEvent, signal) {
  let lastEventId = null;
  while (!signal?.aborted) {
    const stall = new AbortController();
    let timer = null;
    try {
      const response = await sendRequest(path, parameters, {
        headers: lastEventId === null ? {} : { "last-event-id": lastEventId },
        signal: signal ? AbortSignal.any([signal, stall.signal]) : stall.signal,
      });
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      let partialEvent = "";
      for (;;) {
        clearTimeout(timer);
        timer = setTimeout(() => stall.abort(), STALL_TIMEOUT_MS);
        const { value, done } = await reader.read();
        if (done) break;
        const events = (partialEvent + value).split("\n\n");
        partialEvent = events.pop();
        for (const event of events) {
          lastEventId = /(?:^|\n)id: (.*)/.exec(event)?.[1] ?? lastEventId;
          const data = /(?:^|\n)data: ([^\n]*)/.exec(event)?.[1];
          if (data) handleEvent(JSON.parse(data));
        }
      }
    } catch (error) {
      if (!signal?.aborted) console.warn(`${path}: ${error.message}`);
    }
    clearTimeout(timer);
    stall.abort();
    await sleep(RETRY_DELAY_MS);
  }
}

function promptForToken(rejectedToken) {
  const dialog = document.getElementById("token-dialog");
  const form = dialog.querySelector("form");
  dialog.querySelector(".error").hidden = !rejectedToken;
  form.reset();
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      const token = form.elements.token.value.trim();
      if (token && form.checkValidity()) sessionStorage.setItem(TOKEN_KEY, token);
      pendingToken = null;
      resolve();
    };
  });
}

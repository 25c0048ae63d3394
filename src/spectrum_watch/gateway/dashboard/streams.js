// Event streams. They use fetch, because EventSource cannot send a bearer token.
// A browser opens six connections to a gateway for all its tabs, and streams hold at most four.

import { sendRequest, sleep, throwRequestError } from "./api.js";

const RETRY_DELAY_MS = 1000;
const STALL_TIMEOUT_MS = 15_000; // Gateways send a heartbeat every 10 s.
const EXCLUSIVE_LOCK_COUNT = 3;
const TIME_SLICE_MS = 250;

/**
 * Call `handleEvent` with each event's JSON, resuming after the last event id for ever.
 * `handleState` gets null whenever the stream works, and the cause whenever it fails.
 * A hidden tab reads nothing, and catches up when it is shown.
 */
export async function followEvents(path, parameters, { handleEvent, handleState, signal }) {
  let lastEventId = null;
  const handleText = (event) => {
    lastEventId = /(?:^|\n)id: (.*)/.exec(event)?.[1] ?? lastEventId;
    const data = /(?:^|\n)data: ([^\n]*)/.exec(event)?.[1];
    if (data) handleEvent(JSON.parse(data));
  };
  const readStream = async (isTimeSliced) => {
    const [stall, pause] = [new AbortController(), new AbortController()];
    const stop = AbortSignal.any([signal, pause.signal]);
    const startTimer = () => setTimeout(() => stall.abort(new Error("no data")), STALL_TIMEOUT_MS);
    let timer = startTimer();
    document.addEventListener("visibilitychange", () => pause.abort(), { signal: stop });
    if (document.hidden) pause.abort();
    try {
      const response = await sendRequest(path, parameters, {
        headers: lastEventId === null ? {} : { "last-event-id": lastEventId },
        signal: AbortSignal.any([stop, stall.signal]),
      });
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      if (isTimeSliced) setTimeout(() => pause.abort(), TIME_SLICE_MS);
      for (let partialEvent = ""; ; ) {
        const { value, done } = await reader.read().catch(throwRequestError);
        if (done) throw new Error("closed by the gateway");
        clearTimeout(timer);
        timer = startTimer();
        handleState(null);
        const events = (partialEvent + value).split("\n\n");
        partialEvent = events.pop();
        events.forEach(handleText);
      }
    } catch (error) {
      if (!stop.aborted) throw error;
    } finally {
      clearTimeout(timer);
      pause.abort();
    }
  };
  while (!signal.aborted) {
    try {
      await (document.hidden ? sleep(RETRY_DELAY_MS) : runWithConnection(readStream));
    } catch (error) {
      handleState(error.message);
      await sleep(RETRY_DELAY_MS);
    }
  }
}

/** Call `readStream` with a connection of its own, or else for a time slice of the shared one. */
async function runWithConnection(readStream) {
  if (!navigator.locks) return readStream(false); // Absent from pages served over plain HTTP.
  const readIfLocked = (lock) => lock && readStream(false).then(() => true);
  for (let index = 0; index < EXCLUSIVE_LOCK_COUNT; index++) {
    if (await navigator.locks.request(`stream-${index}`, { ifAvailable: true }, readIfLocked)) return;
  }
  return navigator.locks.request("stream-shared", () => readStream(true));
}

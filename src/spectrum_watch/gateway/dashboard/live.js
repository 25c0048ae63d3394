// The present: the gateway's status, its map stream, and how old the latest map is.

import { getJson, sendRequest, sleep, throwRequestError } from "./api.js";
import { Band, formatTime } from "./format.js";
import { Regions } from "./regions.js";
import { followEvents } from "./streams.js";

const STATUS_PERIOD_MS = 1000;
const REGIONS_PERIOD_MS = 5000;
const TICK_PERIOD_MS = 250;
const STATUS_TIMEOUT_MS = 3000;
const MAX_STREAM_LAG_FRAMES = 1000;
const MIN_STALE_AGE_MS = 1500;
const MAX_STATUS_AGE_MS = 2 * STATUS_PERIOD_MS + STATUS_TIMEOUT_MS;
const LOW_MARGIN_SHARE = 0.05;

export const isMarginLow = (margin, rosterSize) => margin < LOW_MARGIN_SHARE * rosterSize;

/** Dispatches "map" for each new `latestMap`, and "tick" after each poll and while one hangs. */
export class LiveState extends EventTarget {
  band = null;
  regions = null;
  status = null;
  error = null;
  streamError = null;
  latestMap = null;
  /** The first frame not known to be saved. */
  endFrame = 0;
  #stream = null;
  #streamFrame = 0;
  #advancedAt = performance.now();
  #statusReceivedAt = performance.now();
  #clockOffsetMs = Date.now() - performance.now();

  /** Resolve once the gateway has answered. */
  async start() {
    setInterval(() => this.dispatchEvent(new Event("tick")), TICK_PERIOD_MS);
    while (!(await this.#pollStatus())) await sleep(STATUS_PERIOD_MS);
    (async () => {
      for (;;) await sleep(STATUS_PERIOD_MS).then(() => this.#pollStatus());
    })();
    setInterval(() => document.hidden || this.#loadRegions().catch(() => {}), REGIONS_PERIOD_MS);
  }

  /** Unix milliseconds by the gateway's clock, since the browser's may be wrong. */
  getTime() {
    return performance.now() + this.#clockOffsetMs;
  }

  /** Return the latest map's age if it is too old to show the present, else 0. */
  getStaleAge() {
    const periodMs = this.band.framePeriodMs;
    const ageMs = Math.max(
      performance.now() - this.#advancedAt,
      this.getTime() - this.endFrame * periodMs,
    );
    return ageMs > Math.max(MIN_STALE_AGE_MS, 3 * periodMs) ? ageMs : 0;
  }

  /** Return why the gateway's answers do not describe the present, or null if they do. */
  describeStaleness() {
    const { serving, last_saved_time } = this.status;
    if (!serving) return "the gateway's log is not current";
    if (!last_saved_time) return "no map is saved yet";
    const time = formatTime(this.band.getTime(this.endFrame - 1));
    if (this.getStaleAge()) return `the latest map is from ${time}`;
    // A poll that waits for a token neither succeeds nor fails.
    const isStatusOld = performance.now() - this.#statusReceivedAt > MAX_STATUS_AGE_MS;
    return this.error || isStatusOld ? "the cluster's status is unknown" : null;
  }

  /** Return why the gateway has no map of `frame` for the screens, or null if it has one. */
  describeMissingMap(frame) {
    const { first_frame, oldest_frame } = this.status;
    if (frame >= oldest_frame && frame < this.endFrame) return null;
    const [start, end] = [oldest_frame, this.endFrame].map((item) => formatTime(this.band.getTime(item)));
    return frame >= first_frame && frame < oldest_frame
      ? `The maps before ${start} were archived and removed.`
      : `No map is saved for that time. The log runs from ${start} to ${end}.`;
  }

  /** Return whether `latestMap` shows the present. The log can advance while the stream fails. */
  hasCurrentMap() {
    const lagMs = (this.endFrame - 1 - this.latestMap?.frame) * this.band.framePeriodMs;
    return lagMs <= MIN_STALE_AGE_MS && !this.streamError && !this.getStaleAge();
  }

  /** A hidden tab frees its connection, and one that fell behind skips to the present. */
  #updateStream() {
    if (document.hidden || this.endFrame - this.#streamFrame > MAX_STREAM_LAG_FRAMES) {
      this.#stream?.abort();
      this.#stream = null;
    }
    if (document.hidden || this.#stream) return;
    [this.#stream, this.#streamFrame] = [new AbortController(), this.endFrame - 1];
    const handleMap = (map) => {
      [this.latestMap, this.#streamFrame] = [map, map.frame];
      this.#advance(map.frame + 1);
      this.dispatchEvent(new Event("map"));
    };
    const parameters = { from_frame: Math.max(this.#streamFrame, 0) };
    followEvents("v1/maps/stream", parameters, {
      handleEvent: handleMap,
      handleState: (cause) => (this.streamError = cause),
      signal: this.#stream.signal,
    });
  }

  /** The present regions substitute until the gateway's index has answered. */
  async #loadRegions() {
    const options = { timeoutMs: STATUS_TIMEOUT_MS };
    const { assignments } = await getJson("v1/regions", {}, options).catch(async (error) => {
      if (this.regions) throw error;
      const regions = (await getJson("v1/fleet")).receivers.map((item) => item.region);
      return { assignments: [{ from_frame: 0, regions: { ...regions } }] };
    });
    if (JSON.stringify(assignments) !== this.regions?.key) this.regions = new Regions(assignments);
  }

  #advance(endFrame) {
    if (endFrame > this.endFrame) [this.endFrame, this.#advancedAt] = [endFrame, performance.now()];
  }

  async #pollStatus() {
    try {
      const response = await sendRequest("v1/status", {}, { timeoutMs: STATUS_TIMEOUT_MS });
      // The header is truncated to seconds, so this clock never makes a fresh map look stale.
      const gatewayTime = Date.parse(response.headers.get("date"));
      if (gatewayTime) this.#clockOffsetMs = gatewayTime - performance.now();
      this.status = await response.json().catch(throwRequestError);
      this.#statusReceivedAt = performance.now();
      this.band ??= new Band(this.status.band);
      if (!this.regions) await this.#loadRegions();
      this.#advance((this.status.last_saved_frame ?? this.status.first_frame - 1) + 1);
      this.#updateStream();
      this.error = null;
    } catch (error) {
      this.error = `The cluster's status is unknown: ${error.message}. Retrying.`;
    }
    this.dispatchEvent(new Event("tick"));
    return !this.error;
  }
}

// The data behind the waterfall: single maps for a short span, the gateway's grid for a long one.
// Both are read as rows, `{fromFrame, toFrame, forEachCell}`, with a fraction of the row for each
// of `ROW_SHARES`, the `limitDb` of its resolved maps if it has any, and its `map` if it is one.
// A cell's level runs from 1 to 255.

import { getJson } from "./api.js";
import { clamp } from "./format.js";

export const ROW_SHARES = ["saturated", "insufficient", "partial", "recovered"];
export const MAX_SCORE = 1000;
export const MIN_SCORE = 5;
const MAX_MAP_SPAN_FRAMES = 3000;
const MAX_CACHED_MAP_COUNT = 4 * MAX_MAP_SPAN_FRAMES;
const MIN_GRID_REFRESH_MS = 2000;
const MAX_GRID_REFRESH_MS = 10_000; // The newest row is incomplete, however long it is.
const RECOVERY_REFRESH_MS = 2000;
const RETRY_DELAY_MS = 1000;
const REQUEST_OPTIONS = { timeoutMs: 30_000 };

/** Return whether a map's unlisted channels are idle, down to its detection limit. */
export const isResolved = (map) => map.status === "ok" || map.method === "covariance";

export const showsScores = (view) => view.spanFrames <= MAX_MAP_SPAN_FRAMES;

export function convertScoreToLevel(score) {
  const fraction =
    Math.log(Math.max(score, MIN_SCORE) / MIN_SCORE) / Math.log(MAX_SCORE / MIN_SCORE);
  return 1 + Math.round(254 * Math.min(fraction, 1));
}

export class WaterfallData {
  maps = new Map();
  error = null;
  #grid = null;
  #gridKey = null;
  #gridExpiresAt = 0;
  #recoveryExpiresAt = 0;
  #isLoading = false;
  #retryAt = 0;

  constructor(live, handleLoad) {
    this.live = live;
    this.handleLoad = handleLoad;
  }

  /** Return the saved frames that `view` shows, as [first, end). */
  getSavedRange(view) {
    return [
      Math.max(Math.floor(view.endFrame - view.spanFrames), this.live.status.oldest_frame),
      Math.min(Math.ceil(view.endFrame), this.live.endFrame),
    ];
  }

  addMap(map, view) {
    this.maps.set(map.frame, map);
    if (this.maps.size <= MAX_CACHED_MAP_COUNT) return;
    const isNear = (frame, endFrame) => Math.abs(frame - endFrame) <= MAX_MAP_SPAN_FRAMES + 1;
    for (const frame of this.maps.keys()) {
      if (!isNear(frame, view.endFrame) && !isNear(frame, this.live.endFrame))
        this.maps.delete(frame);
    }
  }

  /** Start at most one request for what `view` lacks. */
  async loadMissing(view, width, height) {
    const [fromFrame, toFrame] = this.getSavedRange(view);
    if (this.#isLoading || fromFrame >= toFrame || performance.now() < this.#retryAt) return;
    this.#isLoading = true;
    try {
      const hasLoaded = showsScores(view)
        ? (await this.#loadMaps(view, fromFrame, toFrame)) ||
          (await this.#refreshRecoveredMaps(fromFrame, toFrame))
        : await this.#loadGrid(view, fromFrame, toFrame, width, height);
      if (hasLoaded || this.error) this.handleLoad();
      this.error = null;
    } catch (error) {
      [this.error, this.#retryAt] = [error.message, performance.now() + RETRY_DELAY_MS];
      this.handleLoad();
    }
    this.#isLoading = false;
  }

  *iterateRows(view) {
    if (!showsScores(view)) return yield* this.#iterateGridRows();
    const [fromFrame, toFrame] = this.getSavedRange(view);
    for (let frame = fromFrame; frame < toFrame; frame++) {
      const map = this.maps.get(frame);
      if (!map) continue;
      if (map.regions !== this.live.regions) {
        map.regions = this.live.regions;
        map.isPartial = isResolved(map) && map.regions.listUncovered(map).length > 0;
      }
      yield {
        map,
        fromFrame: frame,
        toFrame: frame + 1,
        saturated: Number(map.status === "saturated" && !isResolved(map)),
        insufficient: Number(map.status === "insufficient"),
        partial: Number(map.isPartial),
        recovered: Number("log_frame" in map),
        limitDb: isResolved(map) ? map.detection_limit_db : undefined,
        forEachCell: (visit) =>
          map.channels?.forEach((channel, index) =>
            visit(channel, channel + 1, convertScoreToLevel(map.scores[index])),
          ),
      };
    }
  }

  *#iterateGridRows() {
    const grid = this.#grid;
    for (let row = 0; row < (grid?.row_count ?? 0); row++) {
      const [fromFrame, toFrame] = grid.row_frames.slice(row, row + 2);
      const { first_channel, last_channel } = grid.channel_range;
      const forEachCell = (visit) => {
        for (let column = 0; column < grid.column_count; column++) {
          const level = grid.cells.charCodeAt(row * grid.column_count + column);
          if (!level) continue;
          const channel = first_channel + column * grid.channels_per_column;
          visit(channel, Math.min(channel + grid.channels_per_column, last_channel + 1), level);
        }
      };
      const covarianceCount = grid.covariance_counts[row];
      const shares = ROW_SHARES.map((name) => [
        name,
        (grid[`${name}_counts`][row] - (name === "saturated" ? covarianceCount : 0)) /
          (toFrame - fromFrame),
      ]);
      const hasLimit = grid.ok_counts[row] + covarianceCount > 0;
      const limitDb = hasLimit ? grid.detection_limits_db[row] : undefined;
      if (toFrame > fromFrame)
        yield { fromFrame, toFrame, limitDb, forEachCell, ...Object.fromEntries(shares) };
    }
  }

  /** Return the highest detection limit of the resolved maps in `view`, or null if it is unknown. */
  getDetectionLimit(view) {
    const limitsDb = Array.from(this.iterateRows(view), (row) => row.limitDb).filter(
      (limitDb) => limitDb !== undefined,
    );
    return limitsDb.length && !limitsDb.includes(null) ? Math.max(...limitsDb) : null;
  }

  /** The grid holds only the channels that were in view when it was requested. */
  getLoadedChannels(view) {
    const range = showsScores(view) ? null : this.#grid?.channel_range;
    return range ? [range.first_channel, range.last_channel + 1] : [0, this.live.band.channelCount];
  }

  async #loadMaps(view, fromFrame, toFrame) {
    while (fromFrame < toFrame && this.maps.has(fromFrame)) fromFrame++;
    while (fromFrame < toFrame && this.maps.has(toFrame - 1)) toFrame--;
    if (fromFrame >= toFrame) return false;
    const parameters = { from_frame: fromFrame, to_frame: toFrame };
    const page = await getJson("v1/maps", parameters, REQUEST_OPTIONS);
    for (const map of page.maps) this.addMap(map, view);
    return true;
  }

  /** Return the frame's recovered map if it has one, else its live one. */
  async loadMap(frame) {
    const cause = this.live.describeMissingMap(frame);
    if (cause) throw new Error(cause);
    if (!this.maps.has(frame)) {
      this.maps.set(frame, (await getJson("v1/maps", { from_frame: frame, limit: 1 })).maps[0]);
    }
    await this.#loadRecoveredMaps(frame, frame + 1);
    return this.maps.get(frame);
  }

  /** Only the view's own requests postpone the next one, not those of a selected map. */
  async #refreshRecoveredMaps(fromFrame, toFrame) {
    if (performance.now() <= this.#recoveryExpiresAt) return false;
    const hasLoaded = await this.#loadRecoveredMaps(fromFrame, toFrame);
    if (hasLoaded) this.#recoveryExpiresAt = performance.now() + RECOVERY_REFRESH_MS;
    return hasLoaded;
  }

  /** Replace the cached `insufficient` maps of the range that have been recovered since. */
  async #loadRecoveredMaps(fromFrame, toFrame) {
    let hasLoaded = false;
    for (;;) {
      while (fromFrame < toFrame && this.maps.get(fromFrame)?.status !== "insufficient")
        fromFrame++;
      if (fromFrame >= toFrame) return hasLoaded;
      const page = await getJson(
        "v1/recovered-maps",
        { from_frame: fromFrame, to_frame: toFrame },
        REQUEST_OPTIONS,
      );
      for (const map of page.maps) this.maps.set(map.frame, map);
      [fromFrame, hasLoaded] = [page.next_frame, true];
    }
  }

  async #loadGrid(view, fromFrame, toFrame, width, height) {
    const visibleShare = (toFrame - fromFrame) / view.spanFrames;
    const parameters = {
      first_channel: Math.floor(view.lowChannel),
      last_channel: Math.ceil(view.highChannel) - 1,
      max_rows: Math.max(2, Math.min(Math.ceil((height * visibleShare) / 2), 1024)),
      max_columns: Math.min(width, 4096),
    };
    const position = view.isLive ? "live" : [fromFrame, toFrame];
    const key = String([position, view.spanFrames, view.lowChannel, view.highChannel, width]);
    const canChange = view.isLive || this.#grid?.insufficient_counts.some(Boolean); // By recovery.
    const hasExpired = canChange && performance.now() > this.#gridExpiresAt;
    if (key === this.#gridKey && !hasExpired) return false;
    Object.assign(parameters, { from_frame: fromFrame, to_frame: toFrame });
    const grid = await getJson("v1/waterfall", parameters, REQUEST_OPTIONS);
    [this.#grid, this.#gridKey] = [{ ...grid, cells: atob(grid.cells) }, key];
    const refreshMs = clamp(grid.row_duration_ms, MIN_GRID_REFRESH_MS, MAX_GRID_REFRESH_MS);
    this.#gridExpiresAt = performance.now() + refreshMs;
    return true;
  }
}

// The spectrum view: the waterfall's controls, and the inspector beside it.

import { getJson } from "./api.js";
import { createBadge, createElement, createError, createLegend } from "./dom.js";
import { clamp } from "./format.js";
import { isViewHeld } from "./hold.js";
import { renderMap } from "./inspector.js";
import { updateChildren } from "./refresh.js";
import { INPUT_HINT, listenToInput, SNAP_DISTANCE_PX } from "./spectrum-input.js";
import { decodeView, encodeView, SPANS_S } from "./spectrum-link.js";
import { createToolbar } from "./spectrum-toolbar.js";
import { MAX_SCORE, MIN_SCORE, showsScores, WaterfallData } from "./waterfall-data.js";
import { LEVEL_COLORS, WaterfallPlot } from "./waterfall-plot.js";

const MIN_CHANNEL_COUNT = 8;
const DRAW_PERIOD_MS = 40;
const INSPECTOR_PERIOD_MS = 500;
const MAP_RELOAD_PERIOD_MS = 2000;
const LINK_PERIOD_MS = 350; // Browsers limit the rate of changes to the history.
const MAX_STALE_SHARE = 1 / 3; // The last maps stay in view however long the outage is.

export function showSpectrum({ root, live, query, signal }) {
  const spectrum = new SpectrumView(live);
  root.append(spectrum.element);
  const observer = new ResizeObserver(() => {
    spectrum.plot.resize();
    spectrum.draw();
  });
  observer.observe(spectrum.canvas);
  const timers = [
    setInterval(() => spectrum.advance(), DRAW_PERIOD_MS),
    setInterval(() => spectrum.updateInspector(), INSPECTOR_PERIOD_MS),
    setInterval(() => spectrum.updateIdleLabel(), INSPECTOR_PERIOD_MS),
    setInterval(() => spectrum.reloadShownMap(), MAP_RELOAD_PERIOD_MS),
    setInterval(() => spectrum.updateLink(), LINK_PERIOD_MS),
  ];
  live.addEventListener("map", () => spectrum.data.addMap(live.latestMap, spectrum.view), {
    signal,
  });
  signal.addEventListener("abort", () => {
    timers.forEach(clearInterval);
    observer.disconnect();
  });
  spectrum.restoreView(decodeView(live.band, query));
  spectrum.plot.resize(); // A pointer event can precede the observer's first call.
}

class SpectrumView {
  canvas = createElement("canvas", { role: "img", ariaLabel: "Waterfall", tabIndex: 0 });
  inspector = createElement("div");
  inspectorTitle = createElement("h2", {}, "Latest map");
  inspectorPanel = createElement("aside.panel", {}, this.inspectorTitle, this.inspector);
  readout = createElement("span.readout");
  legend = createElement("div");
  idleLabel = createElement("span.idle-label", {}, "idle");
  pausedBadge = createBadge("paused");
  emptyNote = createElement("p.empty-note", { role: "status" });
  selection = null;
  /** The click whose nearest emission is being requested. A later choice cancels it. */
  pendingClick = null;
  link = null;
  needsDraw = true;
  isReloadingMap = false;

  constructor(live) {
    this.live = live;
    const highChannel = live.band.channelCount;
    this.view = {
      isLive: true,
      endFrame: live.endFrame,
      spanS: 0,
      spanFrames: 1,
      lowChannel: 0,
      highChannel,
    };
    this.data = new WaterfallData(live, () => (this.needsDraw = true));
    this.plot = new WaterfallPlot(this.canvas, live.band, this.view);
    const plot = createElement("div.plot", {}, this.canvas, this.pausedBadge, this.readout, this.emptyNote);
    this.toolbar = createToolbar(this);
    this.element = createElement(
      "div.spectrum",
      {},
      createElement("section.panel.stack", {}, this.toolbar.element, plot, this.legend),
      this.inspectorPanel,
    );
    listenToInput(this);
  }

  restoreView({ spanS, endFrame, lowChannel, highChannel, frame, channel }) {
    this.setChannels(lowChannel, highChannel - lowChannel);
    this.setSpan(spanS);
    if (frame >= 0) this.jumpToFrame(frame, channel);
    if (endFrame >= 0) Object.assign(this.view, { isLive: false, endFrame });
    this.link = encodeView(this.live.band, this.view, this.selection);
    this.toolbar.update();
    this.updateInspector();
  }

  updateLink() {
    const link = encodeView(this.live.band, this.view, this.selection);
    if (link === this.link) return;
    history.replaceState(null, "", (this.link = link));
    this.toolbar.update();
  }

  zoomFrequency(factor, anchorChannel = (this.view.lowChannel + this.view.highChannel) / 2) {
    const { lowChannel, highChannel } = this.view;
    const scale = Math.max(factor, MIN_CHANNEL_COUNT / (highChannel - lowChannel));
    this.setChannels(
      anchorChannel - (anchorChannel - lowChannel) * scale,
      (highChannel - lowChannel) * scale,
    );
  }

  zoomTime(stepCount, anchorFrame) {
    const index = clamp(SPANS_S.indexOf(this.view.spanS) + stepCount, 0, SPANS_S.length - 1);
    this.setSpan(SPANS_S[index], anchorFrame);
  }

  panFrequency(share) {
    const channelCount = this.view.highChannel - this.view.lowChannel;
    this.setChannels(this.view.lowChannel + share * channelCount, channelCount);
  }

  panTime(share) {
    this.scrollTo(this.view.endFrame + share * this.view.spanFrames);
  }

  setLive(isLive) {
    this.view.isLive = isLive;
    if (isLive) this.selection = this.pendingClick = null;
    this.needsDraw = true;
  }

  setChannels(lowChannel, channelCount) {
    const limit = this.live.band.channelCount;
    const count = clamp(channelCount, MIN_CHANNEL_COUNT, limit);
    this.view.lowChannel = clamp(lowChannel, 0, limit - count);
    this.view.highChannel = Math.min(this.view.lowChannel + count, limit);
    this.needsDraw = true;
  }

  /** Unless the view is live, `anchorFrame` keeps its position. */
  setSpan(spanS, anchorFrame = this.selection?.frame ?? this.view.endFrame) {
    const { view } = this;
    const spanFrames = Math.max(Math.round((1000 * spanS) / this.live.band.framePeriodMs), 2);
    const share = clamp((view.endFrame - anchorFrame) / view.spanFrames, 0, 1);
    view.spanFrames = spanFrames;
    if (!view.isLive) this.scrollTo(anchorFrame + share * spanFrames);
    view.spanS = spanS;
    const scale = showsScores(view) ? `score ${MIN_SCORE}–${MAX_SCORE} σ` : "occupancy >0–100%";
    this.legend.replaceChildren(
      createLegend(
        [
          [scale, `linear-gradient(90deg, ${LEVEL_COLORS})`],
          [this.idleLabel, "var(--idle)"],
          ["recovered", "var(--recovered)"],
          ["region uncovered", "var(--partial)"],
          ["saturated", "var(--saturated)"],
          [
            "insufficient",
            "repeating-linear-gradient(135deg, var(--insufficient) 0 3px, #0000 0 6px)",
          ],
          ["stale", "repeating-conic-gradient(var(--stale) 0 25%, #0000 0 50%) 0 0 / 8px 8px"],
          ["no data", "var(--panel)"],
          ["peak in view", showsScores(view) ? "#45c8f530" : "#45c8f5c0"],
        ],
        INPUT_HINT,
      ),
    );
    this.needsDraw = true;
    this.advance();
  }

  scrollTo(endFrame) {
    const { view, live } = this;
    const earliestEnd = Math.min(live.status.oldest_frame + view.spanFrames / 2, live.endFrame);
    view.endFrame = clamp(endFrame, earliestEnd, live.endFrame);
    this.setLive(false);
  }

  jumpToFrame(frame, channel) {
    this.scrollTo(frame + this.view.spanFrames / 2);
    // Scrolling stops at the oldest map, which would show another time in place of `frame`.
    if (frame < this.live.status.oldest_frame) this.view.endFrame = frame + this.view.spanFrames / 2;
    this.selectFrame(frame, channel);
  }

  /** A pixel can hold many frames, so prefer one that lists a channel near the pointer. */
  async selectNear({ frame, channel }) {
    const { plot, view, live } = this;
    const click = (this.pendingClick = { frame, channel });
    this.setLive(false);
    const [firstFrame, endFrame] = this.data.getSavedRange(view);
    const frameRadius = SNAP_DISTANCE_PX * plot.framesPerPixel;
    const channelRadius = SNAP_DISTANCE_PX * plot.channelsPerPixel;
    const area = {
      from_frame: Math.max(Math.floor(frame - frameRadius), firstFrame),
      to_frame: Math.min(Math.ceil(frame + frameRadius), endFrame),
      first_channel: Math.max(Math.floor(channel - channelRadius), 0),
      last_channel: Math.min(Math.floor(channel + channelRadius), live.band.channelCount - 1),
    };
    const isSaved = area.from_frame < area.to_frame;
    const page = isSaved && (await getJson("v1/emissions", area).catch(() => null));
    if (click !== this.pendingClick) return;
    const candidates = (page?.emissions ?? []).map((emission) => ({
      frame: clamp(Math.floor(frame), emission.start_frame, emission.end_frame - 1),
      channel: clamp(Math.floor(channel), emission.first_channel, emission.last_channel),
    }));
    const getDistance = (cell) =>
      Math.hypot(
        (cell.frame + 0.5 - frame) / frameRadius,
        (cell.channel + 0.5 - channel) / channelRadius,
      );
    const [nearest] = candidates.sort((first, second) => getDistance(first) - getDistance(second));
    const unsnappedFrame = isSaved ? clamp(frame, area.from_frame, area.to_frame - 1) : frame;
    await this.selectFrame(
      nearest?.frame ?? Math.floor(unsnappedFrame),
      nearest?.channel ?? Math.floor(channel),
    );
  }

  async selectFrame(frame, channel) {
    this.pendingClick = null;
    const selection = (this.selection = { frame, channel, map: null, error: null });
    try {
      selection.map = await this.data.loadMap(frame);
    } catch (error) {
      selection.error = error;
    }
    this.updateInspector();
    this.needsDraw = true;
  }

  /** A missing map can arrive and an `insufficient` one be recovered, at any span of the view. */
  async reloadShownMap() {
    const { selection, view, data } = this;
    const [, map] = this.getShownMap();
    const isFinal = map && map.status !== "insufficient";
    if (document.hidden || view.isLive || isFinal || this.isReloadingMap) return;
    this.isReloadingMap = true;
    const frame = selection?.frame ?? data.getSavedRange(view)[1] - 1;
    const loadedMap = await data.loadMap(frame).catch(() => map);
    if (selection) selection.map = loadedMap;
    this.isReloadingMap = false;
  }

  /** Return the title and the map of the inspector and the trace. A paused view has no live map. */
  getShownMap() {
    const { selection, view, live, data } = this;
    if (selection) return ["Selected map", data.maps.get(selection.frame) ?? selection.map];
    if (!view.isLive) return ["Newest map in view", data.maps.get(data.getSavedRange(view)[1] - 1)];
    return [live.hasCurrentMap() ? "Latest map" : "Latest map (stale)", live.latestMap];
  }

  updateIdleLabel() {
    const limitDb = this.data.getDetectionLimit(this.view);
    this.idleLabel.textContent =
      limitDb === null ? "idle (limit unknown)" : `idle, or under ${limitDb.toFixed(1)} dB`;
  }

  updateInspector() {
    this.inspector.classList.toggle("not-current", this.view.isLive && !this.live.hasCurrentMap());
    if (this.view.isLive && isViewHeld()) {
      return updateChildren(this.inspectorTitle, [new Text("Held map")]);
    }
    this.inspectorPanel.classList.toggle("updating", this.view.isLive);
    const [title, map] = this.getShownMap();
    const error = this.selection?.error;
    const note = this.view.isLive
      ? "No map has arrived yet."
      : "Click the waterfall to inspect a map.";
    const fallback = error ? createError(error) : createElement("p.muted", {}, note);
    updateChildren(this.inspectorTitle, [new Text(title)]);
    updateChildren(
      this.inspector,
      map ? renderMap(this.live, map, this.selection?.channel, this.view) : [fallback],
    );
  }

  advance() {
    const { view, live, plot } = this;
    if (!plot.width || document.hidden) return;
    if (view.isLive) {
      const staleFrames = live.getStaleAge() / live.band.framePeriodMs;
      const endFrame = live.endFrame + Math.min(staleFrames, MAX_STALE_SHARE * view.spanFrames);
      if (
        this.needsDraw ||
        Math.abs(endFrame - view.endFrame) >= Math.min(plot.framesPerPixel, 100)
      ) {
        [view.endFrame, this.needsDraw] = [endFrame, true];
      }
    }
    this.data.loadMissing(view, plot.width, plot.height);
    if (this.needsDraw || performance.now() > this.drawnAt + 1000) this.draw();
  }

  draw() {
    [this.needsDraw, this.drawnAt] = [false, performance.now()];
    this.pausedBadge.hidden = this.view.isLive;
    const isStale = this.view.isLive && !this.live.hasCurrentMap();
    this.plot.draw(this.data, this.live, this.selection, isStale ? null : this.getShownMap()[1]);
    this.emptyNote.textContent = this.describeEmptyRows();
  }

  /** Return why the view's oldest rows are empty, unless the log simply starts within it. */
  describeEmptyRows() {
    const { view, live } = this;
    const { first_frame, oldest_frame } = live.status;
    const startFrame = view.endFrame - view.spanFrames;
    if (first_frame < oldest_frame && startFrame < oldest_frame && view.endFrame > first_frame) {
      return live.describeMissingMap(oldest_frame - 1);
    }
    const [fromFrame, toFrame] = this.data.getSavedRange(view);
    return !view.isLive && fromFrame >= toFrame ? live.describeMissingMap(startFrame) : "";
  }
}

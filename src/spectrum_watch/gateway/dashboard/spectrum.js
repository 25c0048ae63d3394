// The spectrum view: the waterfall's controls, and the inspector beside it.

import { getJson } from "./api.js";
import { createElement, createLegend } from "./dom.js";
import { clamp, formatDuration, formatTime } from "./format.js";
import { createError, parseTime, TIME_HINT } from "./forms.js";
import { renderMap } from "./inspector.js";
import { MAX_SCORE, MIN_SCORE, showsScores, WaterfallData } from "./waterfall-data.js";
import { LEVEL_COLORS, WaterfallPlot } from "./waterfall-plot.js";

const SPANS_S = [0.5, 2, 5, 10, 30, 120, 600, 3600, 21_600, 86_400, 604_800, 2_592_000];
const DEFAULT_SPAN_S = 10;
const MIN_CHANNEL_COUNT = 8;
const DRAW_PERIOD_MS = 40;
const INSPECTOR_PERIOD_MS = 500;
const SNAP_DISTANCE_PX = 4;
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
    setInterval(() => spectrum.inspectLatestMap(), INSPECTOR_PERIOD_MS),
  ];
  live.addEventListener("map", () => spectrum.data.addMap(live.latestMap, spectrum.view), {
    signal,
  });
  signal.addEventListener("abort", () => {
    timers.forEach(clearInterval);
    observer.disconnect();
  });
  if (query.frame) spectrum.jumpToFrame(Number(query.frame), Number(query.channel ?? NaN));
  else spectrum.inspectLatestMap();
}

class SpectrumView {
  canvas = createElement("canvas", { role: "img", ariaLabel: "Waterfall" });
  inspector = createElement("div");
  inspectorTitle = createElement("h2", {}, "Latest map");
  readout = createElement("span.readout");
  legend = createElement("div");
  selection = null;
  needsDraw = true;

  constructor(live) {
    this.live = live;
    const highChannel = live.band.channelCount;
    this.view = {
      isLive: true,
      endFrame: live.endFrame,
      spanFrames: 1,
      lowChannel: 0,
      highChannel,
    };
    this.data = new WaterfallData(live, () => (this.needsDraw = true));
    this.plot = new WaterfallPlot(this.canvas, live.band, this.view);
    const plot = createElement("div.plot", {}, this.canvas);
    this.element = createElement(
      "div.spectrum",
      {},
      createElement("section.panel.stack", {}, this.createToolbar(), plot, this.legend),
      createElement("aside.panel", {}, this.inspectorTitle, this.inspector),
    );
    this.setSpan(DEFAULT_SPAN_S);
    this.listenToPointer();
  }

  createToolbar() {
    const { view } = this;
    const createButton = (text, onclick) =>
      createElement("button", { type: "button", onclick }, text);
    this.liveButton = createButton("Live", () => this.setLive(!view.isLive));
    this.spanSelect = createElement(
      "select",
      { ariaLabel: "Time span", onchange: () => this.setSpan(Number(this.spanSelect.value)) },
      SPANS_S.map((value) => createElement("option", { value }, formatDuration(1000 * value))),
    );
    const timeInput = createElement("input", { ariaLabel: "Go to time (UTC)", title: TIME_HINT });
    timeInput.placeholder = "Go to time (UTC)";
    const onsubmit = (event) => {
      event.preventDefault();
      try {
        const time = parseTime(timeInput.value.trim(), this.live);
        if (time)
          this.jumpToFrame(Math.floor(Date.parse(time) / this.live.band.framePeriodMs), NaN);
        else this.setLive(true);
      } catch (error) {
        this.showError(error);
      }
    };
    return createElement(
      "form.toolbar",
      { onsubmit },
      this.liveButton,
      this.spanSelect,
      createButton("Earlier", () => this.scrollTo(view.endFrame - view.spanFrames / 2)),
      createButton("Later", () => this.scrollTo(view.endFrame + view.spanFrames / 2)),
      createButton("Full band", () => this.setChannels(0, Infinity)),
      timeInput,
      this.readout,
    );
  }

  listenToPointer() {
    const { canvas, plot, view } = this;
    let drag = null;
    canvas.onpointerdown = (event) => {
      drag = { x: event.clientX, y: event.clientY, start: { ...view }, hasMoved: false };
      drag.position = plot.locatePointer(event);
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      const { band } = this.live;
      const { frame, channel } = plot.locatePointer(event);
      const time = formatTime(band.getTime(Math.floor(frame)));
      this.readout.textContent = `${band.formatCentre(Math.floor(channel))} MHz · ${time}`;
      if (!drag) return;
      const [x, y] = [event.clientX - drag.x, event.clientY - drag.y];
      if (!(drag.hasMoved ||= Math.hypot(x, y) > SNAP_DISTANCE_PX)) return;
      const { lowChannel, highChannel, endFrame } = drag.start;
      this.setChannels(lowChannel - x * plot.channelsPerPixel, highChannel - lowChannel);
      if (!view.isLive || y < -20) this.scrollTo(endFrame + y * plot.framesPerPixel);
    };
    canvas.onpointerup = () => {
      if (drag && !drag.hasMoved)
        this.selectNear(drag.position).catch((error) => this.showError(error));
      drag = null;
    };
    canvas.onpointercancel = () => (drag = null);
    canvas.onpointerleave = () => (this.readout.textContent = "");
    canvas.onwheel = (event) => {
      event.preventDefault();
      const delta = event.deltaY || event.deltaX;
      const { frame, channel } = plot.locatePointer(event);
      if (event.shiftKey) {
        const index = clamp(
          this.spanSelect.selectedIndex + Math.sign(delta),
          0,
          SPANS_S.length - 1,
        );
        return this.setSpan(SPANS_S[index], frame);
      }
      const count = view.highChannel - view.lowChannel;
      const factor = Math.max(Math.exp(delta / 400), MIN_CHANNEL_COUNT / count);
      this.setChannels(channel - (channel - view.lowChannel) * factor, count * factor);
    };
  }

  setLive(isLive) {
    this.view.isLive = isLive;
    if (isLive) this.selection = null;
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
    this.spanSelect.value = spanS;
    const scale = showsScores(view) ? `score ${MIN_SCORE}–${MAX_SCORE} σ` : "occupancy >0–100%";
    const hint = "Wheel: zoom frequency · Shift+wheel: zoom time · Drag: pan · Click: inspect";
    this.legend.replaceChildren(
      createLegend(
        [
          [scale, `linear-gradient(90deg, ${LEVEL_COLORS})`],
          ["idle", "var(--idle)"],
          ["saturated", "var(--saturated)"],
          [
            "insufficient",
            "repeating-linear-gradient(135deg, var(--insufficient) 0 3px, #0000 0 6px)",
          ],
          ["stale", "repeating-conic-gradient(var(--stale) 0 25%, #0000 0 50%) 0 0 / 8px 8px"],
          ["no data", "var(--panel)"],
          ["peak in view", showsScores(view) ? "#45c8f530" : "#45c8f5c0"],
        ],
        hint,
      ),
    );
    this.needsDraw = true;
    this.advance();
  }

  scrollTo(endFrame) {
    const { view, live } = this;
    const earliestEnd = Math.min(live.status.first_frame + view.spanFrames / 2, live.endFrame);
    view.endFrame = clamp(endFrame, earliestEnd, live.endFrame);
    this.setLive(false);
  }

  jumpToFrame(frame, channel) {
    this.scrollTo(frame + this.view.spanFrames / 2);
    this.selectFrame(frame, channel).catch((error) => this.showError(error));
  }

  /** A pixel can hold many frames, so prefer one that lists a channel near the pointer. */
  async selectNear({ frame, channel }) {
    const { plot, view, live } = this;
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
    const { live } = this;
    if (!(frame >= live.status.first_frame && frame < live.endFrame)) {
      const [start, end] = [live.status.first_frame, live.endFrame].map((edge) =>
        live.band.getTime(edge),
      );
      throw new Error(`No map is saved for that time. The log runs from ${start} to ${end}.`);
    }
    const selection = (this.selection = { frame, channel, map: this.data.maps.get(frame) });
    selection.map ??= (await getJson("v1/maps", { from_frame: frame, limit: 1 })).maps[0];
    if (selection !== this.selection) return;
    this.showInInspector("Selected map", renderMap(live.band, selection.map, channel));
    this.needsDraw = true;
  }

  inspectLatestMap() {
    const { latestMap, band } = this.live;
    // Replacing a link between press and release would lose the click.
    if (this.selection || this.inspector.matches(":active")) return;
    const title = this.live.getStaleAge() ? "Latest map (stale)" : "Latest map";
    this.showInInspector(
      title,
      latestMap ? renderMap(band, latestMap) : ["No map has arrived yet."],
    );
  }

  showError(error) {
    this.selection = { frame: -1, channel: NaN, map: null };
    this.showInInspector("Selected map", [createError(error)]);
  }

  showInInspector(title, elements) {
    this.inspectorTitle.textContent = title;
    this.inspector.replaceChildren(...elements);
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
    this.liveButton.ariaPressed = this.view.isLive;
    this.plot.draw(this.data, this.live, this.selection);
  }
}

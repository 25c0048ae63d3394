// Draws the waterfall, newest frame at the top, under a trace of each column's peak.
// Pixels take the maximum of their cells and every cell is at least MIN_CELL_PX square, so a burst
// of one channel and one frame is visible at every zoom.

import { getColor } from "./dom.js";
import { clamp, formatDuration, listTicks, TIME_STEPS_MS } from "./format.js";
import { convertScoreToLevel, isResolved, ROW_SHARES, showsScores } from "./waterfall-data.js";

const MIN_CELL_PX = 2;
const MARGIN = { left: 92, right: 14, top: 104, bottom: 26 };
const TRACE = { top: 8, height: 86 };

// Even the lowest level is far brighter than any background.
export const LEVEL_COLORS = ["#2f6bff", "#22b8f0", "#3fe0a8", "#d8ee55", "#fffbd6"];

const parseColor = (text) => [1, 3, 5].map((index) => parseInt(text.slice(index, index + 2), 16));
const mixColors = (from, to, share) =>
  from.map((value, index) => value + share * (to[index] - value));
const packColor = (color) => new Uint32Array(Uint8ClampedArray.of(...color, 255).buffer)[0];

const PALETTE = Uint32Array.from({ length: 256 }, (_, level) => {
  const position = (level / 256) * (LEVEL_COLORS.length - 1);
  const [from, to] = LEVEL_COLORS.slice(Math.floor(position)).map(parseColor);
  return packColor(mixColors(from, to, position % 1));
});

export class WaterfallPlot {
  width = 0;
  height = 0;
  #raster = document.createElement("canvas");
  /** By map, its `#rasterizeRow` for `#columnKey`. A scrolling view draws each map 250 times. */
  #rowPixels = new WeakMap();
  #columnKey = "";
  #colors = Object.fromEntries(
    [
      "idle",
      "saturated",
      "insufficient",
      "stale",
      "panel",
      "recovered",
      "partial",
      "border",
      "muted",
      "text",
      "accent",
    ].map((name) => [name, getColor(name)]),
  );

  constructor(canvas, band, view) {
    Object.assign(this, { canvas, band, view, context: canvas.getContext("2d") });
  }

  resize() {
    const { clientWidth, clientHeight } = this.canvas;
    const ratio = Math.max(devicePixelRatio, 1);
    Object.assign(this.canvas, { width: clientWidth * ratio, height: clientHeight * ratio });
    this.context.setTransform(ratio, 0, 0, ratio, MARGIN.left * ratio, MARGIN.top * ratio);
    this.width = this.#raster.width = Math.max(clientWidth - MARGIN.left - MARGIN.right, 16);
    this.height = this.#raster.height = Math.max(clientHeight - MARGIN.top - MARGIN.bottom, 16);
    this.image = new ImageData(this.width, this.height);
    this.levels = new Uint8Array(this.width * this.height);
  }

  get framesPerPixel() {
    return this.view.spanFrames / this.height;
  }

  get channelsPerPixel() {
    return (this.view.highChannel - this.view.lowChannel) / this.width;
  }

  getX(channel) {
    return (channel - this.view.lowChannel) / this.channelsPerPixel;
  }

  /** Whole pixels from a fixed origin, so that rows keep their height while they scroll. */
  getY(frame) {
    const scale = this.framesPerPixel;
    return Math.floor(this.view.endFrame / scale) - Math.floor(frame / scale);
  }

  /** Return the fractional frame and channel under a pointer event. */
  locatePointer(event) {
    const scale = this.framesPerPixel;
    const [x, y] = [event.offsetX - MARGIN.left, event.offsetY - MARGIN.top];
    return {
      frame: (Math.floor(this.view.endFrame / scale) + 1 - clamp(y, 0, this.height) - 0.5) * scale,
      channel: this.view.lowChannel + clamp(x, 0, this.width - 0.01) * this.channelsPerPixel,
    };
  }

  draw(data, live, selection, traceMap) {
    const { context, width, height } = this;
    const staleAgeMs = live.getStaleAge();
    const staleRowCount = staleAgeMs ? clamp(this.getY(live.endFrame), 0, height) : 0;
    const { statuses, peaks } = this.#accumulateRows(data);
    this.#composeImage(statuses, staleRowCount, data.getLoadedChannels(this.view));
    context.clearRect(-MARGIN.left, -MARGIN.top, this.canvas.width, this.canvas.height);
    this.#raster.getContext("2d").putImageData(this.image, 0, 0);
    context.imageSmoothingEnabled = false;
    context.drawImage(this.#raster, 0, 0);
    context.font = `11px ${getColor("mono")}`;
    context.textBaseline = "middle";
    this.#drawTrace(peaks, traceMap, getTraceColorName(traceMap, live));
    this.#drawAxes();
    if (selection) this.#drawSelection(selection);
    if (staleRowCount > 20) {
      const text = `STALE: the latest map is ${formatDuration(Math.round(staleAgeMs / 1000) * 1000)} old`;
      this.#drawText(text, width / 2, staleRowCount / 2, "center", "text");
    }
    if (data.error) this.#drawText(data.error, width / 2, height - 14, "center", "text");
  }

  /** Fill `levels`. Return each pixel row's worst status shares and each column's peak. */
  #accumulateRows(data) {
    const { width, height, levels } = this;
    const statuses = new Array(height).fill(null);
    const peaks = new Uint8Array(width);
    levels.fill(0);
    const columnKey = String([this.view.lowChannel, this.view.highChannel, width]);
    if (columnKey !== this.#columnKey) [this.#columnKey, this.#rowPixels] = [columnKey, new WeakMap()];
    for (const row of data.iterateRows(this.view)) {
      const [top, bottom] = [this.getY(row.toFrame), this.getY(row.fromFrame)];
      if (bottom < 0 || top > height) continue;
      const [statusTop, statusBottom] = widenSpan(top, bottom, 1, height);
      for (let y = statusTop; y < statusBottom; y++) {
        const status = (statuses[y] ??= {});
        for (const name of ROW_SHARES) status[name] = Math.max(status[name] ?? 0, row[name]);
      }
      const [cellTop, cellBottom] = widenSpan(top, bottom, MIN_CELL_PX, height);
      const pixels = this.#rowPixels.get(row.map) ?? this.#rasterizeRow(row);
      if (row.map) this.#rowPixels.set(row.map, pixels);
      for (let pixel = 0; pixel < pixels.length; pixel++) {
        const x = pixels[pixel] >> 8;
        const level = pixels[pixel] & 255;
        if (level > peaks[x]) peaks[x] = level;
        for (let index = cellTop * width + x; index < cellBottom * width; index += width) {
          if (level > levels[index]) levels[index] = level;
        }
      }
    }
    return { statuses, peaks };
  }

  /** Return `256 * x + level` for each pixel column that has a cell. Cells must ascend. */
  #rasterizeRow(row) {
    const { width, channelsPerPixel } = this;
    const pixels = [];
    row.forEachCell((lowChannel, highChannel, level) => {
      const low = (lowChannel - this.view.lowChannel) / channelsPerPixel;
      const high = (highChannel - this.view.lowChannel) / channelsPerPixel;
      if (high <= 0 || low >= width) return;
      const [left, right] = widenSpan(Math.round(low), Math.round(high), MIN_CELL_PX, width);
      for (let x = left; x < right; x++) {
        const distance = pixels.length ? (pixels[pixels.length - 1] >> 8) - x : -1;
        const index = distance < 0 ? pixels.length : pixels.length - 1 - distance;
        pixels[index] = Math.max(pixels[index] ?? 0, 256 * x + level);
      }
    });
    return Uint32Array.from(pixels);
  }

  #composeImage(statuses, staleRowCount, loadedChannels) {
    const { width, height, levels } = this;
    const pixels = new Uint32Array(this.image.data.buffer);
    const colors = Object.fromEntries(
      Object.entries(this.#colors).map(([name, text]) => [name, parseColor(text)]),
    );
    const { idle, insufficient, stale, panel } = colors;
    // Any share of a status shows, however small.
    const tint = (color, share) => packColor(mixColors(idle, color, share && 0.4 + 0.6 * share));
    const [left, right] = loadedChannels.map((edge) =>
      clamp(Math.round(this.getX(edge)), 0, width),
    );
    const origin = this.getY(0) % 8;
    pixels.fill(packColor(panel));
    for (let y = 0; y < height; y++) {
      const [status, offset] = [statuses[y], y * width];
      if (y < staleRowCount) {
        for (let x = (y >> 2) % 2 ? 4 : 0, color = packColor(stale); x < width; x += 8) {
          pixels.fill(color, offset + x, offset + Math.min(x + 4, width));
        }
      } else if (status) {
        const name = ["saturated", "partial"].find((item) => status[item]) ?? "recovered";
        pixels.fill(tint(colors[name], status[name]), offset + left, offset + right);
        const color = tint(insufficient, status.insufficient);
        for (let x = left; status.insufficient && x < right; x++) {
          if ((x + y - origin + 8) % 8 < 4) pixels[offset + x] = color;
        }
      }
    }
    for (let index = 0; index < levels.length; index++) {
      if (levels[index]) pixels[index] = PALETTE[levels[index]];
    }
  }

  #drawTrace(peaks, map, colorName) {
    const { context, width } = this;
    const bottom = TRACE.top + TRACE.height - MARGIN.top;
    const getHeight = (level) => Math.max((level / 255) * TRACE.height, 2);
    const isScore = showsScores(this.view);
    context.fillStyle = this.#colors[colorName];
    context.fillRect(0, bottom, width, -TRACE.height);
    const ticks = isScore
      ? [10, 100, 1000].map((score) => [`${score} σ`, convertScoreToLevel(score)])
      : [50, 100].map((percent) => [`${percent}%`, 2.55 * percent]);
    for (const [text, level] of ticks) {
      context.fillStyle = this.#colors.border;
      context.fillRect(0, Math.round(bottom - getHeight(level)), width, 1);
      this.#drawText(text, -8, bottom - getHeight(level), "right");
    }
    context.fillStyle = `${this.#colors.accent}${isScore ? "1c" : "c0"}`;
    peaks.forEach((level, x) => level && context.fillRect(x, bottom, 1, -getHeight(level)));
    context.fillStyle = this.#colors.accent;
    (isScore ? map?.channels : null)?.forEach((channel, index) => {
      const [low, high] = [this.getX(channel), this.getX(channel + 1)];
      if (high <= 0 || low >= width) return;
      const [left, right] = widenSpan(Math.round(low), Math.round(high), MIN_CELL_PX, width);
      context.fillRect(
        left,
        bottom,
        right - left,
        -getHeight(convertScoreToLevel(map.scores[index])),
      );
    });
  }

  #drawAxes() {
    const { context, band, view, width, height } = this;
    const [lowHz, highHz] = [view.lowChannel, view.highChannel].map((edge) =>
      band.getFrequency(edge),
    );
    for (const frequencyHz of listTicks(lowHz, highHz, width / 90)) {
      const x = Math.min(Math.round(this.getX(band.getChannel(frequencyHz))), width - 1);
      context.fillStyle = `${this.#colors.muted}1c`;
      context.fillRect(x, 0, 1, height + 5);
      this.#drawText(Number((frequencyHz / 1e6).toFixed(6)), x, height + 15, "center");
    }
    this.#drawText("UTC / MHz", -26, height + 15, "right", "text");
    const [endMs, spanMs] = [view.endFrame, view.spanFrames].map(
      (count) => count * band.framePeriodMs,
    );
    const textRange = spanMs > 43_200_000 ? [5, 16] : [11, spanMs > height * 10 ? 19 : 22];
    for (const timeMs of listTicks(endMs - spanMs, endMs, height / 50, TIME_STEPS_MS)) {
      const y = this.getY(timeMs / band.framePeriodMs);
      const text = new Date(timeMs)
        .toISOString()
        .replace("T", " ")
        .slice(...textRange);
      context.fillStyle = `${this.#colors.muted}1c`;
      context.fillRect(-5, y, width + 5, 1);
      if (y > 4 && y < height) this.#drawText(text, -8, y, "right");
    }
  }

  #drawSelection({ frame, channel }) {
    const { context, width, height } = this;
    const [x, y] = [this.getX(channel + 0.5), (this.getY(frame) + this.getY(frame + 1)) / 2];
    if (y < 0 || y > height) return;
    context.fillStyle = `${this.#colors.text}70`;
    context.fillRect(-5, Math.floor(y), width + 5, 1);
    context.strokeStyle = this.#colors.text;
    if (x >= 0 && x <= width) context.strokeRect(Math.round(x) - 6.5, Math.floor(y) - 5.5, 13, 12);
  }

  #drawText(text, x, y, alignment, color = "muted") {
    Object.assign(this.context, { fillStyle: this.#colors[color], textAlign: alignment });
    this.context.fillText(text, x, y);
  }
}

/** The trace has the idle colour only if its `map` shows that the unlisted channels are idle. */
function getTraceColorName(map, live) {
  if (!map) return "panel";
  if (!isResolved(map)) return map.status;
  return live.regions.listUncovered(map).length ? "partial" : "idle";
}

/** Return [start, end) grown to `minSize` and kept within [0, limit). */
function widenSpan(start, end, minSize, limit) {
  const first = clamp(start, 0, limit - minSize);
  return [first, clamp(end, first + minSize, limit)];
}

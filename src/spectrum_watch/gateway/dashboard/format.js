// Conversions between frames, channels and the text that people read. All times are UTC.

export const TIME_STEPS_MS = [1, 10, 20, 50, 100, 200, 500]
  .concat([1, 2, 5, 10, 15, 30].flatMap((count) => [count * 1000, count * 60_000]))
  .concat([1, 2, 3, 6, 12, 24, 48, 120, 240].map((count) => count * 3_600_000))
  .sort((first, second) => first - second);

export const formatCount = (count) => count?.toLocaleString("en-US") ?? "–";

export const formatLicenceCount = (count) => `${formatCount(count)} licence${count === 1 ? "" : "s"}`;

/** Never rounds to 0% or 100%, so a single burst or unobserved frame still shows. */
export function formatPercent(fraction, digits = 1) {
  if (fraction == null) return "–";
  const [percent, step] = [100 * fraction, 10 ** -digits];
  const bounded = fraction % 1 ? clamp(percent, step, 100 - step) : percent;
  return `${percent < bounded ? "<" : percent > bounded ? ">" : ""}${bounded.toFixed(digits)}%`;
}

export const formatMegahertz = (frequencyHz) => (frequencyHz / 1e6).toFixed(3);

export const formatEdges = ({ low_hz, high_hz }) =>
  `${formatMegahertz(low_hz)}–${formatMegahertz(high_hz)}`;

export const formatTime = (time) => time.replace("T", " ").replace("Z", "");

export const formatInterval = ({ from_time, to_time }) =>
  `${formatTime(from_time)} to ${formatTime(to_time)} UTC`;

export const convertToIso = (timeMs) => (timeMs == null ? null : new Date(timeMs).toISOString());

export function formatDuration(durationMs) {
  const units = [
    ["d", 86_400_000],
    ["h", 3_600_000],
    ["min", 60_000],
    ["s", 1000],
  ];
  const [unit, unitMs] = units.find(([, size]) => durationMs >= size) ?? ["ms", 1];
  return `${Number((durationMs / unitMs).toFixed(2))} ${unit}`;
}

export function formatBytes(byteCount) {
  if (byteCount == null) return "–";
  const exponent = Math.max(0, Math.min(4, Math.floor(Math.log10(byteCount) / 3)));
  return `${(byteCount / 1000 ** exponent).toFixed(1)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export const formatRanges = (ranges) =>
  ranges.map(([first, last]) => (first === last ? first : `${first}–${last}`)).join(", ");

export const countIds = (ranges) =>
  ranges.reduce((sum, [first, last]) => sum + last - first + 1, 0);

export const clamp = (value, low, high) => Math.max(low, Math.min(value, high));

/** Return the multiples of a round step in [low, high], at most `maxCount` + 1 of them. */
export function listTicks(low, high, maxCount, steps = null) {
  const minStep = (high - low) / maxCount;
  const decade = 10 ** Math.floor(Math.log10(minStep));
  const roundSteps = [1, 2, 5, 10].map((factor) => factor * decade);
  const step = [...(steps ?? []), ...roundSteps].find((size) => size >= minStep);
  const ticks = [];
  for (let index = Math.ceil(low / step); index * step <= high; index++) ticks.push(index * step);
  return ticks;
}

export class Band {
  constructor(band) {
    this.startHz = band.start_hz;
    this.channelCount = band.channel_count;
    this.channelWidthHz = band.width_hz / band.channel_count;
    this.framePeriodMs = band.frame_period_ms;
  }

  /** `channel` may be fractional: `k` is channel k's lower edge, and `k + 0.5` its centre. */
  getFrequency(channel) {
    return this.startHz + channel * this.channelWidthHz;
  }

  getChannel(frequencyHz) {
    return (frequencyHz - this.startHz) / this.channelWidthHz;
  }

  formatCentre(channel) {
    return formatMegahertz(this.getFrequency(channel + 0.5));
  }

  getFrame(timeMs) {
    return Math.floor(timeMs / this.framePeriodMs);
  }

  /** Return the frame's start in RFC 3339. */
  getTime(frame) {
    return new Date(frame * this.framePeriodMs).toISOString();
  }
}

// Reads the frequencies, durations and times that people type. Empty text gives null.

import { formatDuration, formatMegahertz } from "./format.js";

const UNIT_HZ = { hz: 1, khz: 1e3, mhz: 1e6, ghz: 1e9 };
const UNIT_MS = { ms: 1, s: 1000, m: 60_000, min: 60_000, h: 3_600_000, d: 86_400_000 };
for (const [name, unit] of Object.entries({ second: "s", minute: "m", hour: "h", day: "d" })) {
  UNIT_MS[name] = UNIT_MS[`${name}s`] = UNIT_MS[unit];
}
const MAX_FREQUENCY_HZ = 1e13;
const TIME_LIMIT_MS = Date.UTC(10_000, 0); // RFC 3339 years have four digits.
const TIME_PATTERN =
  /^(\d{4}-\d\d-\d\d)?[T ]*(?:(\d\d?)(:\d\d(?::\d\d(?:\.\d+)?)?))? ?(?:Z|UTC|([+-]\d\d:\d\d))?$/;

function parseQuantity(text, units, example) {
  if (!text) return null;
  if (text.includes(",")) {
    throw new Error(`"${text}" has a comma; use a decimal point and no thousands separator`);
  }
  const match = /^(\d+\.?\d*|\.\d+)\s*([a-z]+)$/.exec(text.toLowerCase());
  if (!match || !Object.hasOwn(units, match[2])) {
    throw new Error(`"${text}" needs a number and a unit, such as ${example}`);
  }
  return Number((match[1] * units[match[2]]).toPrecision(15));
}

export function parseFrequency(text) {
  const frequencyHz = parseQuantity(text, UNIT_HZ, "433.92 MHz");
  if (frequencyHz > MAX_FREQUENCY_HZ) {
    throw new Error(`${text} exceeds the limit of ${MAX_FREQUENCY_HZ / UNIT_HZ.ghz} GHz`);
  }
  return frequencyHz;
}

const parseDuration = (text) =>
  parseQuantity(text, UNIT_MS, "500 ms, 30 s, 15 m, 2 h or 7 d");

export const createDurationParser = (maxDayCount) => (text) => {
  const [durationMs, limitMs] = [parseDuration(text), maxDayCount * UNIT_MS.d];
  if (durationMs > limitMs) throw new Error(`${text} exceeds the limit of ${formatDuration(limitMs)}`);
  return durationMs;
};

/** Parses a duration within the log. The gateway accepts up to 10^9 s. */
export const parseLogDuration = createDurationParser(11_574);

export function parseBandFrequency(text, { band }) {
  const frequencyHz = parseFrequency(text);
  const edgesHz = [band.getFrequency(0), band.getFrequency(band.channelCount)];
  if (text && (frequencyHz < edgesHz[0] || frequencyHz > edgesHz[1])) {
    throw new Error(
      `${text} is outside the band, ${edgesHz.map(formatMegahertz).join(" to ")} MHz`,
    );
  }
  return frequencyHz;
}

export const isNow = (text) => text.toLowerCase() === "now";

/** Return Unix milliseconds, or null for "now". A time without a date is its latest occurrence. */
export function parseTime(text, live) {
  if (!text || isNow(text)) return null;
  if (/^[-−–]/.test(text))
    return Math.max(Math.floor(live.getTime() - parseDuration(text.slice(1).trim())), 0);
  const [, date, hour, rest, zone = "Z"] = TIME_PATTERN.exec(text.toUpperCase()) ?? [];
  const day = date ?? new Date(live.getTime()).toISOString().slice(0, 10);
  const timeMs = Date.parse(`${day}T${hour ? hour.padStart(2, "0") + rest : "00:00"}${zone}`);
  const isInRange = timeMs >= 0 && timeMs < TIME_LIMIT_MS;
  // `Date` turns 30 February into a day of March.
  if (!(date || hour) || !isInRange || !new Date(day).toISOString().startsWith(day)) {
    throw new Error(`"${text}" is not a time such as 2027-01-08 14:30:00, 14:30, -15m or now`);
  }
  const dayCount = date ? 0 : Math.ceil((timeMs - live.getTime() - UNIT_MS.min) / UNIT_MS.d);
  return timeMs - dayCount * UNIT_MS.d;
}

/** Return a parser that refuses a time unless `isAllowed(frame, live)`. `frame` is fractional. */
const createLogTimeParser = (isAllowed) => (text, live) => {
  const timeMs = parseTime(text, live);
  const frame = timeMs / live.band.framePeriodMs;
  if (timeMs === null || isAllowed(frame, live)) return timeMs;
  throw new Error(live.describeMissingMap(frame === live.status.first_frame ? frame - 1 : frame));
};

const parseTimeBeforeEnd = createLogTimeParser((frame, live) => frame < live.endFrame);

/** Empty text gives null, the log's start. "now" is the latest map's time, unless that is stale. */
export function parseStartTime(text, live) {
  if (!isNow(text)) return parseTimeBeforeEnd(text, live);
  const cause = live.describeStaleness();
  if (cause) throw new Error(`No map is known for now: ${cause}`);
  return (live.endFrame - 1) * live.band.framePeriodMs;
}

/** It accepts archived times, since incidents and exports can have them. */
export const parseEndTime = createLogTimeParser((frame, live) => frame > live.status.first_frame);
export const parseSavedTime = createLogTimeParser((frame, live) => !live.describeMissingMap(frame));

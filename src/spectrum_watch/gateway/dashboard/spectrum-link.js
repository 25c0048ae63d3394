// The spectrum view's link. Its parameters are `span` (seconds), `end` (UTC; absent while live),
// `low` and `high` (MHz), and the selected `frame` and `channel`.

import { createLink } from "./dom.js";

export const SPANS_S = [0.5, 2, 5, 10, 30, 120, 600, 3600, 21_600, 86_400, 604_800, 2_592_000];
const DEFAULT_SPAN_S = 10;
const MARGIN_CHANNEL_COUNT = 16;

export const formatEdge = (band, channel) => Number((band.getFrequency(channel) / 1e6).toFixed(6));

export function encodeView(band, view, selection) {
  const parameters = {
    span: view.spanS,
    ...(!view.isLive && { end: band.getTime(view.endFrame) }),
    low: formatEdge(band, view.lowChannel),
    high: formatEdge(band, view.highChannel),
    ...(selection && { frame: selection.frame }),
    ...(selection?.channel >= 0 && { channel: selection.channel }),
  };
  return `#spectrum?${new URLSearchParams(parameters)}`;
}

/** An absent or malformed frame or channel is NaN. */
export function decodeView(band, { span, end, low, high, frame, channel }) {
  return {
    spanS: SPANS_S.find((spanS) => spanS >= Number(span)) ?? DEFAULT_SPAN_S,
    endFrame: Date.parse(end) / band.framePeriodMs,
    lowChannel: band.getChannel(1e6 * low) || 0,
    highChannel: band.getChannel(1e6 * high) || band.channelCount,
    frame: parseInt(frame),
    channel: parseInt(channel),
  };
}

/** Return a link that zooms to an emission, an incident or an alert. */
export function createSpectrumLink(band, item, text) {
  const margin = Math.max(MARGIN_CHANNEL_COUNT, item.last_channel - item.first_channel);
  const parameters = {
    span: Math.min(2 * (item.duration_s ?? 1), SPANS_S.at(-1)),
    low: formatEdge(band, item.first_channel - margin),
    high: formatEdge(band, item.last_channel + 1 + margin),
    frame: item.start_frame ?? item.frame,
    channel: item.first_channel,
  };
  return createLink("spectrum", parameters, text);
}

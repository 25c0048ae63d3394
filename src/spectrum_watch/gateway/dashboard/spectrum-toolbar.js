// The buttons and fields above the waterfall.

import { createElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { createField, EDGE_FIELDS, readFields, TIME_FIELD } from "./forms.js";
import { parseSavedTime } from "./parsing.js";
import { formatEdge, SPANS_S } from "./spectrum-link.js";

const JUMP_FIELD = {
  ...TIME_FIELD,
  name: "time",
  label: "Go to time (UTC)",
  parse: parseSavedTime,
};
const SPAN_FIELD = {
  name: "span",
  label: "Time span",
  options: SPANS_S.map((spanS) => [spanS, formatDuration(1000 * spanS)]),
};

/** Return the toolbar's element, and a function that makes it show the view's current state. */
export function createToolbar(spectrum) {
  const { view, live } = spectrum;
  const createButton = (text, onclick, ariaLabel = null) =>
    createElement("button", { onclick, ariaLabel }, text);
  const createForm = (fields, apply) => {
    const onsubmit = (event) => {
      event.preventDefault();
      const values = readFields(event.target, fields, live);
      if (values) apply(values);
    };
    const controls = fields.map((field) => createField(field));
    return createElement("form", { onsubmit }, controls, createElement("button", { hidden: true }));
  };
  const pauseButton = createButton("Pause", () => spectrum.setLive(!view.isLive));
  const spanLabel = createField(SPAN_FIELD);
  spanLabel.control.onchange = (event) => spectrum.setSpan(Number(event.target.value));
  const edgeForm = createForm(EDGE_FIELDS, ({ low, high }) => {
    const lowChannel = low === null ? 0 : live.band.getChannel(low);
    const highChannel = high === null ? live.band.channelCount : live.band.getChannel(high);
    spectrum.setChannels(lowChannel, highChannel - lowChannel);
  });
  const element = createElement(
    "div.toolbar",
    {},
    pauseButton,
    spanLabel,
    createButton("Earlier", () => spectrum.panTime(-0.5)),
    createButton("Later", () => spectrum.panTime(0.5)),
    createForm([JUMP_FIELD], ({ time }) =>
      time === null ? spectrum.setLive(true) : spectrum.jumpToFrame(live.band.getFrame(time), NaN),
    ),
    edgeForm,
    createButton("+", () => spectrum.zoomFrequency(0.5), "Zoom in"),
    createButton("−", () => spectrum.zoomFrequency(2), "Zoom out"),
    createButton("Full band", () => spectrum.setChannels(0, Infinity)),
  );
  const update = () => {
    pauseButton.firstChild.data = view.isLive ? "Pause" : "Go live";
    spanLabel.control.value = view.spanS;
    const { low, high } = edgeForm.elements;
    for (const [input, channel] of [
      [low, view.lowChannel],
      [high, view.highChannel],
    ]) {
      const text = `${formatEdge(live.band, channel)} MHz`;
      if (text !== input.defaultValue) input.value = input.defaultValue = text;
    }
  };
  return { element, update };
}

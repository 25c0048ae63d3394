// The buttons and fields above the waterfall.

import { createElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { clearErrors, createField, EDGE_FIELDS, readFields, TIME_FIELD } from "./forms.js";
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
      const values = readFields(event.currentTarget, fields, live);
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
    showEdges();
  });
  edgeForm.onchange = edgeForm.onsubmit; // Leaving a field applies it too.
  const edgeInputs = [edgeForm.elements.low, edgeForm.elements.high];
  const formatEdges = () =>
    [view.lowChannel, view.highChannel].map((channel) => `${formatEdge(live.band, channel)} MHz`);
  const showEdges = () => {
    clearErrors(edgeForm);
    for (const [index, text] of formatEdges().entries()) {
      edgeInputs[index].value = edgeInputs[index].defaultValue = text;
    }
  };
  const showFullBand = () => {
    spectrum.setChannels(0, Infinity);
    showEdges();
  };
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
    createButton("Full band", showFullBand),
  );
  const update = () => {
    pauseButton.firstChild.data = view.isLive ? "Pause" : "Go live";
    spanLabel.control.value = view.spanS;
    if (formatEdges().some((text, index) => text !== edgeInputs[index].defaultValue)) showEdges();
  };
  return { element, update };
}

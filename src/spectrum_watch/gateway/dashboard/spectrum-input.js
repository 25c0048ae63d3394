// Turns mouse, touch and keyboard events on the waterfall into changes of a `SpectrumView`.

import { formatTime } from "./format.js";

export const SNAP_DISTANCE_PX = 4;
export const INPUT_HINT =
  "Wheel, pinch, + −: zoom frequency · Shift+wheel, [ ]: zoom time · Drag, arrows: pan · Space: pause · Click: inspect";
const PAUSE_DISTANCE_PX = 20;
const PAN_SHARE = 0.2;

export function listenToInput(spectrum) {
  listenToPointers(spectrum);
  listenToKeys(spectrum);
  spectrum.canvas.onwheel = (event) => {
    event.preventDefault();
    const delta = event.deltaY || event.deltaX;
    const { frame, channel } = spectrum.plot.locatePointer(event);
    if (event.shiftKey) spectrum.zoomTime(Math.sign(delta), frame);
    else spectrum.zoomFrequency(Math.exp(delta / 400), channel);
  };
}

function listenToKeys(spectrum) {
  const actions = {
    "+": () => spectrum.zoomFrequency(0.5),
    "=": () => spectrum.zoomFrequency(0.5),
    "-": () => spectrum.zoomFrequency(2),
    "[": () => spectrum.zoomTime(-1),
    "]": () => spectrum.zoomTime(1),
    " ": () => spectrum.setLive(!spectrum.view.isLive),
    ArrowLeft: () => spectrum.panFrequency(-PAN_SHARE),
    ArrowRight: () => spectrum.panFrequency(PAN_SHARE),
    ArrowUp: () => spectrum.panTime(PAN_SHARE),
    ArrowDown: () => spectrum.panTime(-PAN_SHARE),
  };
  spectrum.canvas.onkeydown = (event) => {
    // Some layouts type a bracket with AltGr, which sets both modifiers, or with Option alone.
    const isShortcut = event.ctrlKey ? !event.altKey : event.altKey && !"[]".includes(event.key);
    if (!actions[event.key] || event.metaKey || isShortcut) return;
    event.preventDefault();
    actions[event.key]();
  };
}

function listenToPointers(spectrum) {
  const { canvas, plot, view, readout, live } = spectrum;
  const pointerXs = new Map();
  const getSpread = () =>
    Math.max(Math.max(...pointerXs.values()) - Math.min(...pointerXs.values()), 10);
  let drag = null;
  canvas.onpointerdown = (event) => {
    if (event.button !== 0) return;
    const position = plot.locatePointer(event);
    pointerXs.set(event.pointerId, event.clientX);
    canvas.setPointerCapture(event.pointerId);
    const isPinch = pointerXs.size > 1;
    if (isPinch && drag) position.channel = (position.channel + drag.position.channel) / 2;
    drag = { x: event.clientX, y: event.clientY, start: { ...view }, position, hasMoved: isPinch };
  };
  canvas.onpointermove = (event) => {
    const { frame, channel } = plot.locatePointer(event);
    const time = formatTime(live.band.getTime(Math.floor(frame)));
    readout.textContent = `${live.band.formatCentre(Math.floor(channel))} MHz · ${time}`;
    if (!drag) return;
    const previousSpread = getSpread();
    pointerXs.set(event.pointerId, event.clientX);
    if (pointerXs.size > 1)
      return spectrum.zoomFrequency(previousSpread / getSpread(), drag.position.channel);
    const [x, y] = [event.clientX - drag.x, event.clientY - drag.y];
    if (!(drag.hasMoved ||= Math.hypot(x, y) > SNAP_DISTANCE_PX)) return;
    const { lowChannel, highChannel, endFrame } = drag.start;
    spectrum.setChannels(lowChannel - x * plot.channelsPerPixel, highChannel - lowChannel);
    if (!view.isLive || y < -PAUSE_DISTANCE_PX)
      spectrum.scrollTo(endFrame + y * plot.framesPerPixel);
  };
  // A context menu ends the capture without a `pointerup` or `pointercancel`.
  canvas.onpointerup = canvas.onlostpointercapture = (event) => {
    if (event.type === "pointerup" && drag && !drag.hasMoved) spectrum.selectNear(drag.position);
    pointerXs.delete(event.pointerId);
    drag = null;
  };
  canvas.onpointerleave = () => (readout.textContent = "");
}

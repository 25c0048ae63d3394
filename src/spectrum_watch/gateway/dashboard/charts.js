// SVG charts.

import { createSvgElement } from "./dom.js";
import { listTicks } from "./format.js";
import { getLabel } from "./labels.js";

/** Beyond this, contributors are one path without links: 10,000 markers block the page for 0.5 s. */
const MAX_MARKER_COUNT = 2000;
const KM_PER_DEGREE = 111.2;
const PLOT = { left: 62, right: 28, top: 10, bottom: 24, height: 170 };

/**
 * Draw bars `{low, high, value}` between `low` and `high` on the x axis.
 * `layers` are `{bars, color, isFullHeight}`, and `ticks` are [x, text] pairs.
 */
export function createBarChart({ width, low, high, ticks, layers, formatValue }) {
  const plotWidth = width - PLOT.left - PLOT.right;
  const bottom = PLOT.top + PLOT.height;
  const values = layers.flatMap((layer) =>
    layer.isFullHeight ? [] : layer.bars.map((bar) => bar.value),
  );
  const maxValue = values.reduce((first, second) => Math.max(first, second), 0) || 1;
  const getX = (x) => PLOT.left + ((x - low) / (high - low)) * plotWidth;
  const getY = (value) => bottom - (value / maxValue) * PLOT.height;
  const drawLayer = ({ bars, color, isFullHeight }) => {
    // A bar is at least a pixel in each direction, so that none vanishes.
    const outlines = bars.map((bar) => {
      const barWidth = getX(bar.high) - getX(bar.low);
      const top = isFullHeight ? PLOT.top : Math.min(getY(bar.value), bottom - 1);
      return `M${getX(bar.low)} ${bottom}V${top}h${barWidth > 5 ? barWidth - 1 : Math.max(barWidth, 1)}V${bottom}z`;
    });
    return createSvgElement("path", { d: outlines.join(""), style: `fill: ${color}` });
  };
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${bottom + PLOT.bottom}`, role: "img" },
    listTicks(0, maxValue, 5).flatMap((value) => [
      createSvgElement("path", { class: "grid", d: `M${PLOT.left} ${getY(value)}h${plotWidth}` }),
      createSvgElement(
        "text",
        { x: PLOT.left - 8, y: getY(value) + 4, "text-anchor": "end" },
        formatValue(value),
      ),
    ]),
    layers.map(drawLayer),
    ticks.map(([x, text]) =>
      createSvgElement("text", { x: getX(x), y: bottom + 17, "text-anchor": "middle" }, text),
    ),
  );
}

/** Plot receivers by location, with equal distances on both axes, and an emitter's `position`. */
export function createLocationChart(receivers, position = null) {
  const [width, height, margin] = [720, 560, 52];
  const [[south, north], [west, east]] = ["latitude", "longitude"].map((axis) => {
    const values = receivers.map((receiver) => receiver[axis]);
    if (position) {
      const scale = axis === "latitude" ? 1 : Math.cos((position.latitude / 180) * Math.PI);
      const radius = position.semi_major_km / KM_PER_DEGREE / scale;
      values.push(position[axis] - radius, position[axis] + radius);
    }
    return [Math.min(...values) - 0.01, Math.max(...values) + 0.01];
  });
  const aspect = Math.cos(((south + north) / 360) * Math.PI);
  const scale = Math.min(
    (width - 2 * margin) / ((east - west) * aspect),
    (height - margin) / (north - south),
  );
  const getX = (longitude) => width / 2 + (longitude - (west + east) / 2) * aspect * scale;
  const getY = (latitude) => height / 2 - 10 - (latitude - (south + north) / 2) * scale;
  const formatDegrees = (degrees) => `${Number(degrees.toFixed(4))}°`;
  const radius = Math.max(2, Math.min(7, 130 / Math.sqrt(receivers.length)));
  const { dots = [], marked = [] } = Object.groupBy(receivers, ({ state }) =>
    state === "contributing" && receivers.length > MAX_MARKER_COUNT ? "dots" : "marked",
  );
  const formatPoint = (item) => `${getX(item.longitude).toFixed(1)} ${getY(item.latitude).toFixed(1)}`;
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, class: "locations" },
    listTicks(south, north, 7).flatMap((latitude) => [
      createSvgElement("path", { class: "grid", d: `M${margin} ${getY(latitude)}H${width}` }),
      createSvgElement("text", { x: 0, y: getY(latitude) + 4 }, formatDegrees(latitude)),
    ]),
    listTicks(west, east, 7).flatMap((longitude) => [
      createSvgElement("path", { class: "grid", d: `M${getX(longitude)} 0V${height - 20}` }),
      createSvgElement(
        "text",
        { x: getX(longitude), y: height - 4, "text-anchor": "middle" },
        formatDegrees(longitude),
      ),
    ]),
    dots.length ? createDotPath(dots.map(formatPoint), radius) : [],
    marked.map((item) =>
      createMarker(item, { cx: getX(item.longitude), cy: getY(item.latitude), r: radius }),
    ),
    position
      ? createPositionMarker(
          position,
          getX(position.longitude),
          getY(position.latitude),
          scale / KM_PER_DEGREE,
        )
      : [],
  );
}

function createDotPath(points, radius) {
  return createSvgElement("path", {
    class: "contributing",
    d: points.map((point) => `M${point}h0`).join(""),
    opacity: 0.6,
    stroke: "var(--state)",
    "stroke-linecap": "round",
    "stroke-width": 2 * radius,
  });
}

function createMarker({ id, region, state }, geometry) {
  const title = createSvgElement("title", {}, `Receiver ${id}, ${region}: ${getLabel(state)}`);
  const circle = createSvgElement("circle", { ...geometry, class: state }, title);
  return createSvgElement("a", { href: `#fleet?receiver=${id}`, tabindex: -1 }, circle);
}

function createPositionMarker(
  { semi_major_km, semi_minor_km, bearing_degrees },
  x,
  y,
  pixelsPerKm,
) {
  const radii = { rx: semi_minor_km * pixelsPerKm, ry: semi_major_km * pixelsPerKm };
  return createSvgElement(
    "g",
    { class: "position", transform: `translate(${x} ${y})` },
    createSvgElement("ellipse", { ...radii, transform: `rotate(${bearing_degrees})` }),
    createSvgElement("path", { d: "M-6 0H6M0 -6V6" }),
  );
}
